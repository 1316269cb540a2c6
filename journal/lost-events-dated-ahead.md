# A lost event that was dated ahead

## How it showed
In seeds 2000447100045, 087, 219 and 243 of the ordeal, an alert under `SETTLE` said that it was complete, and counted fewer events than its window had. Each has an accepted loss.
We followed 219 event by event: an event was saved at 27 s with a time of 61 s, and lost at 35 s. No window that began before a loss is judged, but this one began after it.
We had [filed the case as too rare to mend](losses-that-look-like-restarts.md). It was four of the six wrong seeds in 300.

## The options
| option | why not, or why |
| --- | --- |
| Judge no window that begins within a minute of any loss | Every loss would cost a minute of true matches, although most senders never date ahead. |
| Alert, and say that the alert is not complete | That mends the count, and leaves the false match. |
| Acknowledge such an event only once the coordinators know of it | A site that is cut off must go on saving. |
| Log the latest date that each site has reported | The events that matter most are those of the last, unreported beats. |
| **Log once that a site is sent such events, and give only that site the minute** | A sender with a fast clock shows itself long before a loss. It costs one entry for each such site. |

The leader sends `DatedAhead` as soon as it has saved an event over half a second ahead, and every 5 s until ten minutes after the last. The log keeps the first.

## The checker
It demanded both that no alert lacks a lost event, and that every window which begins after a loss is alerted. No design can do both, since a run with such an event and a run without look the same.
It now takes the site's `gap` for the further minute, but only if that site had saved an event that was dated ahead.

## What is left
A site's very first such event can be lost before its notice gets out, as during a cut. `SettleWithLostEventsTest` has that as an expected failure, and the checker still reports it.

We looked again at judging no window in that minute. A site that is cut off and then loses its disks looks just like one that only loses them, so the minute would have to follow every accepted loss.
After each, a true match that begins within a minute would get only the gap, for the sake of a sender whose very first fast event falls into the lost stretch. We left it as it is.
