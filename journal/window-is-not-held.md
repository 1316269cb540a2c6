# A window with a sent event got a verdict while its site was away

[The log now keeps the events themselves](one-record-of-what-was-sent.md), in place of the marks that this entry describes.

## How it showed
An alert went out with a site in `unheard`, on a window that held an event which that site had sent, and which a client had even been shown. Promise 5 wants that window pending. On real processes it happened to 36 alerts in 9 of 33 runs.
It took a takeover near the cut, a late event after any takeover, or an eviction. The probability was right for the sites that were heard, and a revision followed.
Found by the promise check and by the review of the code at the start of the round.

## Cause
What makes a window pending lived in one owner's memory. It was logged only once the site was lost, and only in part.

## Fix
An owner makes a *mark* of each relevant event as it arrives, and of each that a site names as a violation (`EventMarker`). A mark has a key, a site and a span of time, and no values.
Rules that read the same events share their marks (`Relevance`), so a rule that is retuned during a cut waits too.

- The log keeps the marks until their windows expire (`SentMarks`). It refuses an alert that leaves out a site which is marked in its window, whoever proposes it.
- Marks are sent until the log has them, even if their shard has moved (`UnloggedMarks`). No checkpoint passes an event whose mark is not committed.
- No client is shown an event before its mark is committed. An alert shares its entry with its key's marks, and the answer to a question waits for them.

| other option | why not |
| --- | --- |
| Log a site's events once it is lost | That was the old way. The owner can die first, or may have evicted them. |
| Log each event with its values | A window is held whatever the values are, and marks that lie close together are joined. |
| Hold every alert while a lost site's reports are unknown | One cut site and one restart would stop all alerts, against promise 2. |

## Events that a gateway only carried
In ordeal seed 970000000634 a site reported by a detour, stopped hearing, and never learned that the carrier had become its gateway. The carrier passed the reports on unread, and the last gateway turned them away.
A gateway now also deals the events of such messages to the owners as out of turn, so they are logged and nothing else (`SiteGateway.overhear`). That ended the seed's two wrong alerts. Its one late alert is the same before and after.

We weighed two other ways, and built neither. Taking the whole report would make a site look heard that can't be asked anything. And the coordinator that turns a report away may be in a standby location, which has no owner to log it.

## Whoever drops a message logs it
Reading found three more ways to lose an event, and the work on them three others. Each was a place that dropped a message, and had been forgotten:

| the message | test |
| --- | --- |
| waited for a catalog that the log had lost | `soDoesOneWhoseCatalogTheLogHasLost` |
| was of a lane that had got a new id | `soDoesOneThatCameInALaneThatHadEnded` |
| reached a former gateway, or one that was paused and not yet fit | `soDoesOneThatReachedOnlyTheLastGateway` |
| was dropped by the quota while the shards were busy. Of 100,000 events, 15,500 were logged. | `DroppedReportsTest` |
| was for a shard that had just moved | none |

We had been wrong that only an owner can log. Every coordinator compiles the lanes and has an outbox. So `UnreadEvents` now logs on the spot, and the dealing out of turn, its kind of batch and its quota are gone.
Without its lane, an event becomes a mark for each rule whose lane it fits and whose tests it may pass. We do not log it as an event, since a guess at its stream could overstate a pending window.
The ordeal now counts an event as sent when it reaches any coordinator.

| other option | why not |
| --- | --- |
| Keep dropped messages, and log them once their site is unheard | It costs nothing in a takeover, but the alert that waited for that site would come first. |
| Hold all windows of the site for the time of a dropped message | It needs no memory, but stops all alerts. It is [the last resort](events-without-room.md). |

## What no design can hold
Take two runs. In the first, a site sends an event, and the site and the only coordinator that has received it are both lost before that coordinator has told anyone. In the second, the two are lost at the same instant, and nothing was sent.
Every other node gets the same messages in both, so it does the same in both. If the other sites now prove a match, promise 2 demands its alert in the second run. So it goes out in the first too.

Sending each event to more coordinators only makes the set that must be lost larger. We keep the case to one commit instead: it lasts from the event's arrival until its mark is in the log.
Within that time no client has been shown the event, so no record of what clients saw can tell the two runs apart either. The alert names the site as `unheard`, and is revised when it returns.

## Test
`SentEventHoldsItsWindowTest`, the tests of `SentEventsAreForgottenTest` and `KnownEventsAndLongWindowsTest` that assert a held window, `SentMarksTest` and `UnloggedMarksTest`.
The ordeal now notes each event that reaches a gateway, and checks that no alert passes over one (`HeldCheck`).

## Cost
These are simulated, with the example rules, 24 sites, 2,000 phones and 40 minutes, which make 330,000 events. The marks pass only among the coordinators, and count as records.

| traffic and plan | bytes of records before | after | bytes of upkeep before | after |
| --- | --- | --- | --- | --- |
| `ordinary` | 7,007 | 10,498 | 14,210,326 | 14,297,332 |
| `storm` | 37,489 | 57,931 | 14,388,685 | 14,968,717 |
| `storm` under `central` | 1,857,872 | 6,731,386 | 14,101,702 | 16,310,051 |

So records cost half as much again, and still follow the plausible matches. In the storm they are a thirty-second of what `central` cost without marks, which is the fair comparison.
The slowest alert of each run is unchanged. The alert log now has entries whenever events are pushed, so its disks are synced more often.

The answer to a question waits for at most one commit. While the log has no majority, a question about a key with unlogged marks gets 503.
A claim or a lift that names a violation carries its time, and the log has a new command and a new table.
