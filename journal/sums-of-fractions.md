# A sum of fractions defeated the filter

## How it showed
`SUM(charge / credit) > 1` cost 68 times the bytes of the same rule with both sides multiplied by 10,000.

## Cause
A filter adds up whole numbers, so each amount was rounded up. A quotient of 0.002 counted as 1, which was half of a hit.

## Fix
Such a bound also has a form in smaller units, by the power of ten that gives a hit at least 10,000 of them. The two rules now cost 8,037 and 8,049 bytes on that trace.

The old filter could not just be mended. All nodes must weigh by one scale, and a site's log holds ceilings in the old one. So the finer filter has a further position, as the one across sites has.

| how a version comes by it | outcome |
| --- | --- |
| by feature level 15 | The first logs of that level would replay to another filter than their sites have. |
| the lead changes the filter later | It needs no new stored form. But a version would first go through a whole window under the old filter. |
| **by a flag in the catalog, which a founding or a raise to level 15 sets** | Chosen. The old commands replay as they did. |

## Beside another bound
Several such sums with a bound of under 1 say only that some event is there, so the envelope leaves them out if the rule has another bound. With `AND COUNT(*) >= 2`, all events were then sent.
They now give a finer filter too. A version can't start with it, since the logs of earlier builds would replay to another choice. So the lead changes to it within a minute, once for each version, if one event can be over 1/64 of a hit under the present filter.
A rule from before the upgrade comes by its finer filter in the same way.

Our first version kept the count beside it, at 1/32 of its weight. A phone's hundred calls then outweighed a hit all the same, so poor filters are left out.

## Test
`FinerSumsTest`, and `FeatureLevelTest.onlyALogThatAllowsThemGivesANewRuleItsFinerFilter`.

## What is left
Backtests still weigh by the old one.
Under `SETTLE` the envelope still rounds up, so once the filter leaves a key in doubt, more of its windows are pulled than need be.
