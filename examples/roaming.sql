-- Calls, with the position of their antenna on a grid of kilometres.
CREATE STREAM located_calls (
  caller  TEXT,
  x       INT,
  y       INT,
  seconds INT,
  charge  DECIMAL(10, 4),
  roaming BOOLEAN DEFAULT FALSE,
  premium UNCERTAIN BOOLEAN DEFAULT FALSE
);

-- A cloned SIM: two calls are further apart than 20 km and a flight at 900 km/h can explain.
CREATE RULE cloned_sim ON located_calls
PARTITION BY caller WITHIN 30 MINUTES
PATTERN (here there)
DEFINE there AS there.site <> here.site
  AND SQRT((there.x - here.x) * (there.x - here.x) + (there.y - here.y) * (there.y - here.y))
      > 20 + 900 * (there.time - here.time) / 3600000
QUIET 1 HOUR;

-- A roaming bill runs away, in money or in time.
CREATE RULE bill_shock ON located_calls
PARTITION BY caller WITHIN 1 DAY
WHERE roaming
HAVING SUM(charge) > 300 OR SUM(seconds / 3600) > 12
QUIET 1 DAY;

-- A hacked switchboard calls premium numbers while the office is closed.
CREATE RULE closed_office ON located_calls
PARTITION BY caller WITHIN 1 HOUR
WHERE premium
  AND (HOUR(time, 'Europe/Zagreb') NOT BETWEEN 6 AND 20 OR DAYOFWEEK(time, 'Europe/Zagreb') = 1)
HAVING COUNT(*) >= 15
WITH PROBABILITY >= 0.8
QUIET 8 HOURS;

-- A SIM starts a premium call at one site while its premium call at another is still running.
CREATE RULE in_two_places ON located_calls
PARTITION BY caller WITHIN 1 HOUR
PATTERN (running started)
DEFINE running AS premium,
       started AS premium AND started.site <> running.site
         AND started.time < running.time + 1000 * running.seconds
WITH PROBABILITY >= 0.8
QUIET 1 HOUR;
