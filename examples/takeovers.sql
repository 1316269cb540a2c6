CREATE STREAM ports (
  customer TEXT,
  channel  TEXT               -- where the new SIM was asked for: 'store', 'phone' or 'web'
);

CREATE STREAM logins (
  customer TEXT,
  device   TEXT,
  stranger UNCERTAIN BOOLEAN  -- the chance that this is not the customer
);

CREATE STREAM transfers (
  customer TEXT,
  device   TEXT,
  payee    TEXT,
  amount   DECIMAL(12, 2)
);

-- A number moves to a new SIM without anybody showing a face, and money leaves within two days.
CREATE RULE ported_then_drained ON ports, transfers
PARTITION BY customer WITHIN 2 DAYS
PATTERN (port drain)
DEFINE port ON ports AS channel <> 'store',
       drain ON transfers AS amount >= 2000
QUIET 1 DAY;

-- Money leaves from a device, and soon afterwards a likely stranger signs in on it again.
CREATE RULE stranger_returns ON transfers, logins
PARTITION BY customer WITHIN 30 MINUTES
PATTERN (paid back)
DEFINE paid ON transfers AS amount >= 500,
       back ON logins AS stranger AND back.device = paid.device
WITH PROBABILITY >= 0.8
QUIET 1 HOUR;

-- One payee collects sums that stay just under a limit of 10,000, from several customers in a month.
CREATE RULE mule_account ON transfers
PARTITION BY payee WITHIN 30 DAYS
WHERE amount >= 8000 AND amount < 10000
HAVING COUNT(DISTINCT customer) >= 4
QUIET 30 DAYS;
