-- Frauds that show in what is missing, or in a proportion. A late event could undo each of these
-- rules, so each says with SETTLE how long it waits for one.
CREATE STREAM usage (
  sim       TEXT,
  record    TEXT,              -- the switch's number for the call
  peer      TEXT,              -- the other party
  outgoing  BOOLEAN,
  mast      TEXT,
  price     DECIMAL(10, 2),
  premium   UNCERTAIN BOOLEAN DEFAULT FALSE
);
CREATE STREAM invoice_lines (record TEXT, price DECIMAL(10, 2));
CREATE STREAM wallet (owner TEXT, amount DECIMAL(10, 2));  -- a refund is negative

-- A SIM box: it calls many different people, is hardly ever called, and never moves.
CREATE RULE one_way_sim ON usage
PARTITION BY sim WITHIN 1 HOUR
HAVING COUNT(DISTINCT peer) FILTER (WHERE outgoing) >= 30
   AND COUNT(*) FILTER (WHERE NOT outgoing) / COUNT(*) < 0.05
   AND COUNT(DISTINCT mast) <= 2
SETTLE 10 SECONDS
QUIET 6 HOURS;

-- An unbilled call: billing has not charged its full price within ten minutes.
CREATE RULE never_invoiced ON usage, invoice_lines
PARTITION BY record WITHIN 10 MINUTES
PATTERN (used NOT invoiced)
DEFINE used ON usage AS price >= 5,
       invoiced ON invoice_lines AS invoiced.price >= used.price
SETTLE 30 SECONDS;

-- A change of habit: most of a line's calls now go to premium numbers.
CREATE RULE turned_premium ON usage
PARTITION BY sim WITHIN 1 HOUR
WHERE outgoing
HAVING COUNT(*) FILTER (WHERE premium) >= 5
   AND COUNT(*) FILTER (WHERE premium) > 0.6 * COUNT(*)
WITH PROBABILITY >= 0.8
SETTLE 10 SECONDS
QUIET 1 HOUR;

-- Another: one payment dwarfs the owner's fortnight.
CREATE RULE out_of_character ON wallet
PARTITION BY owner WITHIN 14 DAYS FROM NOW
WHERE amount > 0
HAVING COUNT(*) >= 15 AND MAX(amount) >= 500 AND MAX(amount) > 10 * AVG(amount)
SETTLE 1 MINUTE
QUIET 14 DAYS;

-- More is refunded than was paid.
CREATE RULE net_refunds ON wallet
PARTITION BY owner WITHIN 1 HOUR
HAVING SUM(amount) < -200
SETTLE 10 SECONDS
QUIET 1 HOUR;

-- A stolen wallet is tried with a trifle, and its very next payment is large.
CREATE RULE trifle_then_fortune ON wallet
PARTITION BY owner WITHIN 5 MINUTES
STRICT PATTERN (trifle fortune)
DEFINE trifle AS amount BETWEEN 0 AND 1, fortune AS amount >= 300
SETTLE 5 SECONDS
QUIET 5 MINUTES;
