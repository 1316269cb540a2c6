create stream s (k int, b uncertain boolean, c uncertain boolean, u uncertain int);
create rule r on s partition by k within 30 seconds pattern (x y x)
define x as b != c or false, y as u not in (1, 2) and u > 0 with probability >= 1 quiet 2 minutes
