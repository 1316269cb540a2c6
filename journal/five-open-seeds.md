# Five seeds of the ordeal that were open

**Found by** the ordeal. Each was traced in its diary.

## 10113000551700111: the pending list left out a window

A window under `SETTLE` was due at 55.5 s. One site was cut off at 54.9 s, and another was 2.7 s behind. Such a window waits among the `DueWindows` until the watermark has reached its beat, and the slow site held that back. So at 57.9 s it was not yet listed.

While a site is unheard no such window gets a verdict, so it needs no watermark. It now falls due by the clock, a second late, unless its rule lags. That opens no key that would have stayed closed.
`SlowSiteTest` has the small case. That seed still has late alerts, as it had before. One of its alerts had also named two healthy sites. The run now takes another course, so we did not trace that.

## 1023000551710061: a rule said `live` while an alert waited for 115 s

The checker was wrong. The window's event was saved at 86.2 s as number 1406 of s0. At 91.5 s the operator accepted the loss of the numbers 1288 to 1448. The sender delivered the record again at 201.0 s, and its alert came 0.8 s later.
`LagStatusCheck` had counted the wait from the lost copy. It now leaves out the events that were lost when the rule's status was asked for. A wait before the loss still counts.

## 5000000000151: gaps began an hour and more before a missed raise

A coordinator does not know when a site first said what it lacks. It took the earliest instant, so that a takeover would lose no window.

| option | why not, or why |
| --- | --- |
| The site says when | It needs a new field in a frequent statement, in the site's log and in a shard's copy. |
| Work it out from the eras | A coordinator can't tell a missed raise from a rule that has opened late, and the bound is wrong for that. |
| **Begin at the windows that have not expired, and settle no site until the log has the gap** | Chosen. Until a site is settled, its own gap stands for whatever expires. |

The beginning then differs from owner to owner, so a gap counts as written once the log has one with its last windows. `ChangedLatenessTest` has the small case.

## 5000000000112: a gap began at 0

A site's debt was rounded down to the minute 0, which the log takes for the beginning of time, and so does not date back by the lateness. The checker was right to refuse it. No instant is rounded down to 0 any more. Only a simulation comes near it.

## 5000000000131: the reference ran out of heap

Under `PATTERN (a z NOT n)`, where `z` compares itself with an uncertain `a`, the reference kept each possible `a` as an event of its own. With many in one instant, each subset was a state: 1.26 million of them when we looked. `insitu reference` had the same fault.
It now remembers only what the comparisons read, so events that compare alike are one. Uncertain first steps of one instant that all compare differently still take exponential room.
`ReferenceTest` has a case of 60.
