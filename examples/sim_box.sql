-- Calls that start on the mobile network, with the device that made them.
CREATE STREAM mobile_calls (
  device   TEXT,              -- its IMEI
  sim      TEXT,              -- its IMSI
  duration INT,               -- seconds
  relayed  UNCERTAIN BOOLEAN  -- the audio has come over the internet first
);

-- A SIM box: one device passes foreign calls off as local ones, and rotates through SIMs to hide.
CREATE RULE sim_box ON mobile_calls
PARTITION BY device WITHIN 1 HOUR
WHERE relayed
HAVING COUNT(DISTINCT sim) >= 8 AND COUNT(*) >= 20
WITH PROBABILITY >= 0.9
QUIET 6 HOURS;
