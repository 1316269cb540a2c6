# One unheard site misled the choice of filters

**Found by** counters on the rig, while we looked for [the cost of a crowd's keys](keys-of-a-crowd.md).

**How it showed.** Fourteen rules moved to the filter that counts sites, under which any phone with three claims is in doubt. They made 110 of 160 rounds of pulls a second, for two million phones. It cost work and bytes, and we saw no wrong answer.

**Cause.** One unheard site made the lane look as if not every key were claimed.

**Fix.** `FilterPlanner` no longer lets such a site decide that.

**Test.** None.
