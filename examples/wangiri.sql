-- Calls that cross the border, either way, under the foreign number that they share.
CREATE STREAM border_calls (
  number     TEXT,              -- the foreign party
  subscriber TEXT,
  direction  TEXT,              -- 'in' or 'out'
  duration   INT,               -- seconds
  premium    UNCERTAIN BOOLEAN  -- the foreign number charges a premium rate
);

-- Wangiri: a paid line rings phones and hangs up, and their owners begin to call back.
CREATE RULE wangiri_call_backs ON border_calls
PARTITION BY number WITHIN 30 MINUTES
PATTERN (ring ring ring call_back call_back)
DEFINE ring      AS direction = 'in' AND duration <= 2,
       call_back AS direction = 'out' AND premium
WITH PROBABILITY >= 0.8
QUIET 1 HOUR;
