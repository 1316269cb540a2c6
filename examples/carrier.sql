-- A carrier's rulebook. The records hold only what the network knows, and tables bring the rest.
CREATE STREAM cdr (
  record_id TEXT,
  msisdn    TEXT,                    -- the subscriber
  peer      TEXT,                    -- the other party
  kind      TEXT,                    -- 'call_out', 'call_in', 'sms' or 'data'
  duration  INT DEFAULT 0,           -- seconds
  charge    DECIMAL(10, 2) DEFAULT 0,
  cell      INT NULL,
  visited   TEXT NULL                -- the foreign network, while roaming
) UNIQUE (record_id);

CREATE STREAM crm (
  msisdn TEXT,
  action TEXT                        -- such as 'sim_swap'
);

CREATE TABLE subscribers (
  msisdn       TEXT PRIMARY KEY,
  account      TEXT,                 -- who pays for it
  plan         TEXT,
  credit_limit DECIMAL(10, 2) NULL,  -- a prepaid phone has none
  activated    INT DEFAULT 0         -- epoch milliseconds
);

CREATE TABLE plans (name TEXT PRIMARY KEY, roaming_cap DECIMAL(10, 2));

-- What the carrier pays others.
CREATE TABLE rates (prefix TEXT PRIMARY KEY, minute DECIMAL(8, 4), sms DECIMAL(8, 4));

-- Revenue share fraud: the phones of one account cost over 50 in calls to dear ranges.
CREATE RULE revenue_share ON cdr
PARTITION BY LOOKUP(subscribers.account, msisdn) WITHIN 1 HOUR
WHERE kind = 'call_out' AND LOOKUP_PREFIX(rates.minute, peer) >= 0.5
HAVING SUM(duration * LOOKUP_PREFIX(rates.minute, peer) / 60) > 50
QUIET 1 HOUR;

-- One-ring calls: numbers of one dear range ring many phones and hang up.
CREATE RULE one_ring ON cdr
PARTITION BY LOOKUP_PREFIX(rates.prefix, peer) WITHIN 10 MINUTES
WHERE kind = 'call_in' AND duration <= 1 AND LOOKUP_PREFIX(rates.minute, peer) >= 0.5
HAVING COUNT(DISTINCT msisdn) >= 50
QUIET 1 HOUR;

-- A SIM box: a SIM in its first 30 days calls many numbers from one place, and is hardly ever called.
CREATE RULE sim_box ON cdr
PARTITION BY msisdn WITHIN 1 HOUR
WHERE time < LOOKUP(subscribers.activated, msisdn) + 30 * 86400000
HAVING COUNT(DISTINCT peer) FILTER (WHERE kind = 'call_out') >= 30
   AND COUNT(*) FILTER (WHERE kind = 'call_in') <= 1
   AND COUNT(DISTINCT cell) <= 2
SETTLE 30 SECONDS
QUIET 6 HOURS;

-- SMS pumping: messages to many neighbouring numbers of a range that charges for them.
CREATE RULE sms_pumping ON cdr
PARTITION BY LEFT(peer, LENGTH(peer) - 3) WITHIN 15 MINUTES
WHERE kind = 'sms' AND LOOKUP_PREFIX(rates.sms, peer) >= 0.1
HAVING COUNT(DISTINCT peer) >= 40 AND SUM(LOOKUP_PREFIX(rates.sms, peer)) >= 10
QUIET 1 HOUR;

-- Roaming spend: a day abroad reaches 80% of what the subscriber's plan allows.
CREATE RULE roaming_spend ON cdr
PARTITION BY msisdn WITHIN 1 DAY FROM NOW
WHERE visited IS NOT NULL
HAVING SUM(charge) >= 0.8 * MAX(LOOKUP(plans.roaming_cap, LOOKUP(subscribers.plan, msisdn)))
SETTLE 10 SECONDS
QUIET 1 DAY;

-- A subscriber goes over its own credit limit within an hour. The WHERE keeps prepaid calls at their sites.
CREATE RULE credit_limit ON cdr
PARTITION BY msisdn WITHIN 1 HOUR
WHERE LOOKUP(subscribers.credit_limit, msisdn) IS NOT NULL
HAVING SUM(charge) > MAX(LOOKUP(subscribers.credit_limit, msisdn))
SETTLE 10 SECONDS
QUIET 1 HOUR;

-- A SIM swap and spending of over 100 within an hour, in either order.
CREATE RULE sim_swap_spend ON crm, cdr
PARTITION BY msisdn WITHIN 1 HOUR
HAVING COUNT(*) FILTER (ON crm WHERE action = 'sim_swap') >= 1
   AND SUM(charge) FILTER (ON cdr) > 100
QUIET 1 DAY;
