# A revision's evidence can lack a step of its pattern

This bug is open, and no fix has been tried. `OpenSeedsTest` has its seed as an expected failure.

## How it showed
In seed 2000800020068 of the ordeal, an alert shows the four steps of a pattern, and leaves out two sites. A site with one of the steps is then removed, and the two return.
The revision rightly names the removed site, and counts four events with the right probability. But it shows only three of them, which are no match.

## Likely cause
An event of a returning site takes the removed one's place in the match, and had not come as an exhibit. `KeyEvaluation` asks for such events before it raises an alert, and `WindowFetch` does not. We read that in the code, and did not trace the messages.

The same seed has matches of a rule on later columns that come late during cuts, so that later hits are alerted in their place. They look like [needless holds](needless-holds.md#what-is-left), and are not traced either.
