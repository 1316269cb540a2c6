CREATE STREAM outgoing (
  caller   TEXT,
  callee   TEXT,
  imei     TEXT NULL,  -- the handset, if the switch reports it
  duration INT,        -- seconds
  rate     INT NULL    -- cents a minute, once the call has been rated
);

CREATE LIST hot_ranges;      -- number ranges that are known for revenue share fraud
CREATE LIST trusted;         -- customers who may call them
CREATE LIST stolen_handsets;

-- Over half an hour of calls to such ranges within an hour.
CREATE RULE hot_range_minutes ON outgoing
PARTITION BY caller WITHIN 1 HOUR
WHERE callee STARTS WITH LIST hot_ranges AND caller NOT IN LIST trusted
HAVING SUM(duration) > 1800
QUIET 1 HOUR;

-- A stolen handset runs up 20 euros. Short codes are free, and a call that is not rated yet gets an estimate.
CREATE RULE stolen_handset_spends ON outgoing
PARTITION BY imei WITHIN 2 HOURS
WHERE imei IN LIST stolen_handsets AND LENGTH(callee) > 5
HAVING SUM(duration * COALESCE(rate, CASE WHEN callee STARTS WITH LIST hot_ranges THEN 300 ELSE 10 END) / 60) >= 2000
QUIET 2 HOURS;
