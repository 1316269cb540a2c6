# Equal events counted twice

A tester (a model) found it on a real cluster, with no fault. Cards made equal payments in one batch, the stream gained a column, and a new rule read it. The old rule then raised 62 false alerts.

## Cause

Only exhibits had a number, so an owner found an event's earlier push by its values. An exhibit that came again with the new column took the place of an equal event without a number.
That one then found only the old exhibit, which it could not replace, and was added. [An archived event](archived-event-counted-twice.md) had been counted twice for the same reason.

The log of sent events went by values too. Equal events that came in different reports counted once there, so a pending window was understated, or not listed at all.

## Fix

From feature level 12, every push and every logged event has its number, and that identifies it. `SeqModel` predicts a number from the event's time, and sends only the error.
Below that level an owner looks for the number first, and compares values only with pushes that have none. That ends the false alerts there too, but not the understated windows.

We did not build the alternative, in which a site replaces all of a key's instant at once. One instant can hold more than a message, and the log would still have no identities.

## Cost

| bytes per 1,000 events | before | after |
| --- | --- | --- |
| records of the main rule, simulated in a mixed storm of 8,000 phones and 30 minutes, on one seed | 325 | 358 |
| pushes in `insitu rig --seconds 40 --lose 2=s7` | 125 to 126 | 141 to 142 |
| blocks between locations there | 176 to 177 | 220 to 222 |

The rig finished twice before and three times after, on 16 quiet cores, and every promise held. The 99th percentile of its planted alerts was 1,048 to 1,088 ms before, and 1,103 to 1,157 ms after.

## Tests

`EqualEventsTest` fails in both ways without the fix. `EventIdentityTest` sends random equal events again and again, to plain and paged keys, and across an upgrade.
