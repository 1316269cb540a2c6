-- The main rule with 24 for 2400, and no count of sites. Its backtest lists and fetches every key.
CREATE RULE premium_roaming ON calls
PARTITION BY caller WITHIN 10 MINUTES
WHERE premium
HAVING SUM(duration) > 24
WITH PROBABILITY >= 0.8
QUIET 10 MINUTES;
