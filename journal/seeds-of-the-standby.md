# What the first mixed seeds with a standby found

Four of the first twelve seeds that mix all features with the standby's faults had failed, and none had been traced. Two were findings of the audit, that a warm standby lacked something.
We expected holes in the feed, and read that code first. Neither had to do with the feed.

## A missed alert after a promotion
In seed 13000000061407 the standby had two of a key's five events. We printed the key's size at each change: it grew to five events, and was then back at two.

A large key is copied without its events, which follow in further pieces. A shard in mid-copy evaluates nothing, but it does its chores, and one of those opens parked keys in turn.
The next piece closed the key behind the back of whoever had opened it. Later pieces went into a new object, and the old one was written over that in the end.
Nothing marked the events as missing. The ordeal needed tiny limits for it, but a real key needs only to be parked and larger than a piece.

A piece now leaves an open key open. All other callers already did. Stopping the chores would have mended it too, but they also keep a copy within the heap.
`StandbyCopyTest.aParkedKeyThatTakesManyPiecesComesWithAllItsEvents` misses its alert without the fix. Its first form compared the two teams' stores and passed, probably since the stale object had yet to be written.

## The audit asked for what had expired
In seed 13000000061404 the standby lacked a limit that had ended 87 minutes before. Both teams had got the same statements. Each drops expired things in a pass of its own, and only the standby's had come by.
Then a longer rule joined the lane, which moved the instant back from which the audit compares. No window of any rule reached so far.

The audit now spares only what lies both before the lane's earlier horizon and before every rule's first window. `StandbyCopyTest` has the case.

## A healthy site was named at a handover
In seed 13000000061409 a site was given up for under 100 ms, twice, each time 300 ms after the work had moved to another location. Its line still held pages that the last gateway had asked for, and the probes' answers waited behind them.
A site tells all gateways of a message of 32 kB, but these had 8 kB each.

| option | why not, or why |
| --- | --- |
| Spare each site for 0.8 s after a live gateway's handover, as within a team | A site that is cut off just then would hold up all alerts for as long. Not built. |
| The site announces smaller messages to all gateways | It costs bytes on every line, at all times. Not built. |
| **The last gateway passes on the announcements that still reach it** | It costs nothing until a handover, and excuses only a line that is seen to be busy. |

In `BusyLineTest`, three of ten moments for the handover named the site before, and none does now.

## Old windows were pending after a promotion
This had been noted for a site that is cut off again soon after its return. The return has no part in it. Any site that is cut off at a promotion counts as absent, and the keys that it has sent since the shard's checkpoint are opened again.
But that was the checkpoint at which the shard had been copied, perhaps an hour before. The standby now moves it on with the owner's checkpoints, as far as it has been fed that site.

## A key was clear too early
In seed 12000000070002 a status was asked for 0.2 s before a version came into force that left out a cut-off site. A status is of a window that ends 250 ms after the question, so the new version answered.
It now also names the sites that the version in force at the question lacks.

## Three checkers' excuses
Each stays, since the contract allows what it excuses. Each now has a test of its bounds.

| excuse | why it is right | what must still be reported |
| --- | --- | --- |
| A throttled site that was away when the lanes began anew may be named. | It is still sending the backlog of its own outage. | Another site's outage, or a throttle that has ended (`CheckerTest`). |
| A loss spoils a further minute under `SETTLE`. | [No design can tell](lost-events-dated-ahead.md#the-checker) which windows the lost events were dated into. | A site that has saved nothing dated ahead, or a window beyond the minute (`CheckerTest`). |
| An event that came as a join's row holds other rules' windows. | It was sent, and nothing that left the site rules it out. | A rule on another stream, one that the sent values rule out, or one whose columns all came (`ReceivedPushesTest`). |

## What is left
- **A lost change of a list that one site holds** could come back by itself if the coordinators signed a digest of each version, and the sites kept that. Without it, that site's word is the same as a thief's. It was not built.
- **A freeze of under 0.75 s** is within what two clocks may differ by, plus a beat. Members that tracked each other's offsets over the site's own network could notice it. That was not built either.
- In seed 12000000070023, 95 matches had no alert at the end. Its scans come in parts of 8 bytes, and its load was still under way. We let it run on, and the last of them was alerted 400 s later. Seed 2000901000007 now has all its alerts, late.
- Seed 2000900000091 no longer names a site, though nothing was done for it. Twelve staged returns of the coordinators to a site that had been down, nine of them with a loss, named none either. It came back later, and [is traced](new-seeds.md).
- Seed 13000000061402 is late for its costly key only, as several other mixed seeds are. We did not trace those.
