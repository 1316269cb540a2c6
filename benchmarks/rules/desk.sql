-- The rulebook of a desk that watches calls and cards. `benchmarks/rulebook desk` makes traffic for it.
CREATE STREAM cdr (caller TEXT, callee TEXT, call_id TEXT, imei TEXT NULL, cell TEXT, kind TEXT, east_km INT, north_km INT,
                   duration INT, charge DECIMAL(12, 4), roaming BOOLEAN DEFAULT FALSE, premium UNCERTAIN BOOLEAN);
CREATE STREAM bills (call_id TEXT, charge DECIMAL(12, 4));
CREATE STREAM sim_changes (account TEXT, channel TEXT);
CREATE STREAM payments (account TEXT, card TEXT, merchant TEXT, device TEXT NULL, amount DECIMAL(14, 2), declined BOOLEAN,
                        stolen UNCERTAIN BOOLEAN);
CREATE LIST hot_ranges;
CREATE LIST trusted;

CREATE RULE listed_ranges ON cdr PARTITION BY caller WITHIN 1 HOUR
WHERE caller NOT IN LIST trusted AND callee STARTS WITH LIST hot_ranges
HAVING SUM(duration) > 1800 QUIET 1 HOUR;

CREATE RULE crowded_range ON cdr PARTITION BY LEFT(callee, 8) WITHIN 15 MINUTES
WHERE premium
HAVING COUNT(DISTINCT caller) >= 200 WITH PROBABILITY >= 0.8 QUIET 1 HOUR;

CREATE RULE after_hours ON cdr PARTITION BY caller WITHIN 2 HOURS
WHERE premium AND (DAYOFWEEK(time, 'Europe/Zagreb') IN (1, 7) OR HOUR(time, 'Europe/Zagreb') NOT BETWEEN 7 AND 19)
HAVING COUNT(*) >= 20 WITH PROBABILITY >= 0.8 QUIET 12 HOURS;

CREATE RULE roaming_bill ON cdr PARTITION BY caller WITHIN 1 DAY
WHERE roaming
HAVING SUM(charge) > 250 OR SUM(duration) > 36000 QUIET 1 DAY;

CREATE RULE shared_handset ON cdr PARTITION BY imei WITHIN 1 DAY
HAVING COUNT(DISTINCT caller) >= 8 QUIET 1 DAY;

CREATE RULE gateway ON cdr PARTITION BY caller WITHIN 6 HOURS
HAVING COUNT(DISTINCT callee) FILTER (WHERE kind = 'out') >= 80
   AND COUNT(DISTINCT cell) <= 2
   AND COUNT(*) > 20 * COUNT(*) FILTER (WHERE kind = 'in')
SETTLE 10 SECONDS QUIET 1 DAY;

CREATE RULE dialler ON cdr PARTITION BY caller WITHIN 30 MINUTES
WHERE kind = 'out'
HAVING AVG(duration) < 8 AND COUNT(*) >= 100 SETTLE 10 SECONDS QUIET 1 HOUR;

CREATE RULE premium_majority ON cdr PARTITION BY caller WITHIN 1 HOUR
HAVING COUNT(*) FILTER (WHERE premium) >= 10 AND COUNT(*) < 2 * COUNT(*) FILTER (WHERE premium)
WITH PROBABILITY >= 0.8 SETTLE 10 SECONDS QUIET 1 HOUR;

CREATE RULE too_fast ON cdr PARTITION BY caller WITHIN 20 MINUTES PATTERN (here there)
DEFINE there AS there.site <> here.site
  AND ABS(there.east_km - here.east_km) + ABS(there.north_km - here.north_km) > 50 + (there.time - here.time) / 4000
QUIET 1 HOUR;

CREATE RULE two_at_once ON cdr PARTITION BY caller WITHIN 1 HOUR PATTERN (one other)
DEFINE one AS premium, other AS premium AND other.site <> one.site AND other.time < one.time + 1000 * one.duration
WITH PROBABILITY >= 0.8 QUIET 1 HOUR;

CREATE RULE never_billed ON cdr, bills PARTITION BY call_id WITHIN 5 MINUTES PATTERN (dear NOT bill)
DEFINE dear ON cdr AS charge > 20, bill ON bills AS TRUE SETTLE 30 SECONDS;

CREATE RULE message_flood ON cdr WITHIN 1 MINUTE
WHERE LOWER(kind) LIKE '%sms%' AND premium
HAVING COUNT(*) >= 20000 WITH PROBABILITY >= 0.9 QUIET 10 MINUTES;

CREATE RULE swapped_and_drained ON sim_changes, payments PARTITION BY account WITHIN 3 DAYS PATTERN (swapped drained)
DEFINE swapped ON sim_changes AS channel <> 'shop', drained ON payments AS amount > 1000 QUIET 1 DAY;

CREATE RULE just_under_the_limit ON payments PARTITION BY account WITHIN 7 DAYS
WHERE amount >= 9000 AND amount < 10000
HAVING COUNT(*) >= 3 AND SUM(amount) > 25000 QUIET 7 DAYS;

CREATE RULE guessed_cards ON payments PARTITION BY merchant, LEFT(card, 6) WITHIN 10 MINUTES
WHERE declined
HAVING COUNT(DISTINCT card) >= 30 QUIET 1 HOUR;

CREATE RULE shared_device ON payments PARTITION BY device WITHIN 1 DAY
HAVING COUNT(DISTINCT card) >= 5 AND COUNT(DISTINCT account) >= 3 QUIET 1 DAY;

CREATE RULE tried_then_spent ON payments PARTITION BY card WITHIN 30 MINUTES PATTERN (trial{3} purchase)
DEFINE trial AS amount < 2, purchase AS amount > 300 AND stolen WITH PROBABILITY >= 0.7 QUIET 1 HOUR;

CREATE RULE cents_then_hundreds ON payments PARTITION BY card WITHIN 1 MINUTE STRICT PATTERN (cents hundreds)
DEFINE cents AS amount < 1, hundreds AS amount > 500 SETTLE 5 SECONDS;

CREATE RULE pump_and_jeweller ON payments PARTITION BY card WITHIN 1 HOUR PATTERN (PERMUTE(pump, jeweller))
DEFINE pump AS merchant LIKE 'fuel%', jeweller AS merchant LIKE '%jewel%' AND stolen WITH PROBABILITY >= 0.8 QUIET 1 HOUR;

CREATE RULE out_of_character ON payments PARTITION BY card WITHIN 30 DAYS
HAVING COUNT(*) >= 20 AND MAX(amount) > 2000 AND 15 * AVG(amount) < MAX(amount) SETTLE 1 MINUTE QUIET 30 DAYS;
