# A lead ended its teammate's lag

**Found by** the ordeal, with seed 980000066009 and `--apart`. A rule said `live` while one of its alerts had waited for 20 s.

**Cause.** The log has one lag for each rule. The lead and a teammate each logged theirs every 2 s, in the same rounds, and the lead's came second. So the lead never read the teammate's.
It took the lag for its own backlog, and ended it with that, until the teammate repeated its figure.

**Fix.** Only a lead that owns all shards ends a lag at once (`RuleSupervisor`). Any other logs nothing for 5 s, in which a teammate's repeat shows.

**Test.** `TeammatesLagTest`.

**Cost.** In a team of several, a rule says `lagging` for up to 5 s longer after a backlog.
