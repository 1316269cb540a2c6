# Short outages gave needless gaps in a long run

**Found by** a tester (a model), in a run of 122 minutes on real clocks at 4e2ad85c. It had three sites, 950,908 events, 160 versions of rules and 149 faults, and all logs were trimmed.

**How it showed.** From minute 93 on, six outages of a site each gave a `gap` for that site, and one for each rule that waits for all sites: 32 records. One of those outages took only 46 s. The gaps span windows of 60 to 69 minutes before. No alert was missed or false.

**Cause.** We first suspected late events. But in each of the outages `/v1/pending` listed windows of long rules that were an hour old, mostly under `SETTLE`, and mostly just after a new event of their key.
In the simulator such an event makes a site send the key's old events again for another rule of the lane. That opens their windows anew, and these then wait for the absent site.
`GapTracker` owed a gap from the first known event among a key's pending ends, although that window had been judged an hour before.

**Fix.** A known event counts only if its window may still be undecided: it has an event that was reported, or it fell due, since the key opened or since all sites were last settled.
Both must have passed, so that an error in one of the two loses no gap.

**Test.** `GapOfALongRuleTest`, with and without a takeover. Its other cases check that a late event among those windows still gets its gap. The long run was not repeated.

**An early takeover.** A new owner knows the ages of settled events only from the absent site's debt, which is logged after 15 s. Three early takeovers showed no needless gap, and we had the case only from reading.
It also takes a settling of the other sites within those 15 s, which comes once a minute. A sweep over the minute showed it at one of ten instants.
The lead now puts that settling off until the log has the debt, by half a minute at most. Logging the debt at once would have charged every short outage with late events that were about to expire.

The same run showed [cluster time creeping ahead](time-crept-ahead.md).
