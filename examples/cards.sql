-- Card payments. Only the issuer's guess that a card is stolen is uncertain.
CREATE STREAM payments (
  card     TEXT,
  merchant TEXT,
  device   TEXT NULL,
  amount   DECIMAL(12, 2),            -- negative for a refund
  declined BOOLEAN DEFAULT FALSE,
  stolen   UNCERTAIN BOOLEAN DEFAULT FALSE
);

-- Guessing card numbers: many cards of one issuer's range are declined at one shop.
CREATE RULE number_guessing ON payments
PARTITION BY merchant, LEFT(card, 6) WITHIN 5 MINUTES
WHERE declined
HAVING COUNT(DISTINCT card) >= 25
QUIET 1 HOUR;

-- A large sum is split into payments that each stay under the limit for reporting.
CREATE RULE split_payments ON payments
PARTITION BY card WITHIN 1 DAY
WHERE amount BETWEEN 8000 AND 9999.99
HAVING COUNT(*) >= 3 AND SUM(amount) > 27000
QUIET 1 DAY;

-- One device shops with many cards, at several shops.
CREATE RULE shared_device ON payments
PARTITION BY device WITHIN 12 HOURS
HAVING COUNT(DISTINCT card) >= 6 AND COUNT(DISTINCT merchant) >= 2
QUIET 1 DAY;

-- A stolen card buys one dear thing, or is declined again and again.
CREATE RULE spree ON payments
PARTITION BY card WITHIN 1 HOUR
WHERE stolen
HAVING MAX(amount) > 2000 OR COUNT(*) FILTER (WHERE declined) >= 3
WITH PROBABILITY >= 0.7
QUIET 1 HOUR;

-- A thief checks with tiny payments that a card works, and then spends a hundred times as much.
CREATE RULE trial_then_spend ON payments
PARTITION BY card WITHIN 20 MINUTES
PATTERN (tiny{2} last spend)
DEFINE tiny AS amount BETWEEN 0.01 AND 3,
       last AS amount BETWEEN 0.01 AND 3,
       spend AS stolen AND spend.amount >= 100 * last.amount
WITH PROBABILITY >= 0.7
QUIET 1 HOUR;

-- Gift cards and a cash machine, in either order.
CREATE RULE gifts_and_cash ON payments
PARTITION BY card WITHIN 30 MINUTES
PATTERN (PERMUTE(gifts, cash))
DEFINE gifts AS stolen AND LOWER(merchant) LIKE '%gift%', cash AS merchant LIKE 'ATM %'
WITH PROBABILITY >= 0.8
QUIET 1 HOUR;
