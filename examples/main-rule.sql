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
