-- One record for each call. The two uncertain columns are a classifier's scores, from 0 to 1.
CREATE STREAM calls (
  caller   TEXT,
  callee   TEXT,
  duration INT,               -- seconds
  premium  UNCERTAIN BOOLEAN, -- the callee charges a premium rate
  abroad   UNCERTAIN BOOLEAN  -- the callee is in another country
);

-- A cloned SIM: too much premium talk, in too many places, for one person.
CREATE RULE premium_roaming ON calls
PARTITION BY caller WITHIN 10 MINUTES
WHERE premium
HAVING COUNT(DISTINCT site) >= 3 AND SUM(duration) > 2400
WITH PROBABILITY >= 0.8
QUIET 10 MINUTES;

-- Malware, or a missed-call lure: thousands of phones ring the same paid line.
CREATE RULE hot_number ON calls
PARTITION BY callee WITHIN 10 MINUTES
WHERE premium
HAVING COUNT(DISTINCT caller) >= 5000
WITH PROBABILITY >= 0.8
QUIET 10 MINUTES;

-- The fraudster checks that the line can dial out, and then runs up the bill.
CREATE RULE probe_then_pump ON calls
PARTITION BY caller WITHIN 5 MINUTES
PATTERN (probe pump pump)
DEFINE probe AS abroad AND duration <= 5,
       pump  AS premium AND duration >= 600
WITH PROBABILITY >= 0.8;

-- Not an example rule: it is here to check the stricter reading of "pending".
CREATE RULE burst_abroad ON calls
PARTITION BY caller WITHIN 1 MINUTE
WHERE abroad
HAVING COUNT(*) >= 3
WITH PROBABILITY >= 0.9
WAIT FOR ALL SITES;
