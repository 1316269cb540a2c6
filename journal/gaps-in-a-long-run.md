# Short outages gave needless gaps in a long run

**Found by** a tester (a model), in a run of 122 minutes on real clocks at 4e2ad85c. It had three sites, 950,908 events, 160 versions of rules and 149 faults, and all logs were trimmed.

**How it showed.** From minute 93 on, six outages of a site each gave a `gap` for that site, and one for each rule that waits for all sites: 32 records. One of those outages took only 46 s. The gaps span windows of 60 to 69 minutes before. No alert was missed or false.

**Cause.** It is not traced. `GapTracker` knows the age of late events only in whole minutes, and may carry a debt from one outage to the next. A returned site is now settled sooner, but the run was not repeated with that.

**What is left.** All of it, and there is no test yet.

Cluster time also seems to have crept about 270 ms ahead of the wall clock in that run, which restarted all coordinators eight times. That is not traced either.
