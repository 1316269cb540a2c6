# Functions that cost far more than their price

It was found by the review of commit 6c9dd5b.

## How it showed

Under a rule with `LOWER`, one batch of 600 texts of Greek capitals stalled a site for 14 to 31 s.

## Cause

`String.toLowerCase` takes quadratic time on capital sigmas, and on dotted capital Is. We then timed every function on its worst input. Texts of 1,024 bytes cost `LOWER`, `LEFT`, `LIKE` and `IN`
5 to 30 times their price. A constant that was folded from 90 large numbers cost 2,500 times its price, as it counted as one number. Nested `ABS` reduced a fraction again at each level.

## Fix

`LowerCase` does Unicode's default conversion in one pass. An event is charged once more for every 128 characters of the longest text that the rule reads, so short texts cost what they did.
A long constant counts as several. `ABS` reduces no fraction.
A review found that functions in `PARTITION BY` were not charged at all. They now are, by the same prices.

## Test

`FunctionPriceTest`.

## Cost

Admission refuses long texts sooner. A capital sigma next to a digit or a hyphen now follows Unicode's rule for the end of a word, where Java's looked at the whole word.
Division of numbers near 64 bits still takes up to seven times its price.
