# What a new judge must remember

This is the first design. [Marks](window-is-not-held.md) now hold the windows back, and the events that are logged here only give them their probabilities.

## The problem

A window that is known to hold an event of a cut-off site must wait for it. Any other match must not. But a
coordinator's knowledge lived only in memory, on the theory that the sites can always repeat it, and a site that
is cut off is the one that can't. The [independent check](independent-check.md) saw a new judge alert on 4 of 174
windows that its predecessor had held back. Our own checker did not look for this. It does now.

## The options

| option | why not |
| --- | --- |
| A judge without a site's reports holds every alert | One cut site and one restart would stop all alerts. |
| Rely on the standby | It lags, is not fed by costly sites, and is gone when all restart. |
| Log all that the site had pushed, when it is lost | By our estimate 0.4 MB a site on an ordinary day and 6 MB in a storm, in a log that is never trimmed, and for a hundred sites at once in a regional outage. |
| **Log what a client may have been shown** | |

Only the last was built. A client learns of an event from an alert's evidence, which is in the log already, or from
the list of pending windows, whose events are now written there too. That costs nothing while all sites are reachable.
What is lost is a pushed event that bore on no window when its site left. If others complete a match later, a new
judge alerts with that site `unheard`, and revises: to the cluster, the event is no longer known.

These events are kept apart from what sites have said, as `Hearsay`. Filing them as pushes would have needed a way to tell
them from the real ones when the site returns. They can hold a window back, but never count in a verdict.

## What went wrong

- We read only the last 32 alerts of a key, to bound the work. The ordeal broke that in 4 of 3,000 seeds, with rules
  that have no `QUIET`. Each alert is now read once for each outage.
- A window was not listed if its site had been told to push every event, since a ceiling of nothing seemed to prove
  that there were no more. A cut-off site can't push. For the list, it is now taken to hold a few light events more.

`PendingTest` has one story for each of these but the first.
