# What a slow site, and a risen allowance, cost the coordinators

## The problem
At the full size, four slow sites took the shards from 1.9 to 5.6 cores, and the hot number then to 9.5. With 1,000 sites and a carrier's calls, the shards went from under 1 core to 15 at second 76, and the cluster collapsed.
A dozen sites had just been unheard, so we blamed both on sites that come and go. That was right for the first, and wrong for the second.

## Slow sites
We profiled `rig --cores 2 --members 1 --lose 2=s7` with four slow sites and the hot number. The shares are of the shards' samples.

| cause | before | the change | after, with ten slow sites, five away and five times the alerts |
| --- | --- | --- | --- |
| A key is weighed now with the slow sites and now without. Each such turn made `IndexView` walk every chunk of every site that had lately been slow. | 21% | It keeps each site's chunks apart, and looks only at the sites in question. | under 5% |
| Each alert names all slow sites, and its revision was looked at after every move, with a read of the store, until the last had passed it. | 8%, and the reads | It rests until one of them has passed it, and that one is ruled out at once. | 9% |
| The context without the slow sites, which takes a walk over all sites, was made for each key. | not seen at 400 sites; 1% at 1,000 | It is made once for each move. | |

In the run before, the rig's own sites were starved, so hundreds were slow in turn, as on the overloaded machines of the full size. The run after had half the phones, so **the two are not like for like.**
In it the faults and the alerts took the coordinator from 0.4 to 0.6 cores, and none of 5,000 alerts was late. The slowest took 1,368 ms.
What the hot number still adds is its own key: each change has all its events tested until the budget runs out, then again in the background, and once more for the pending list.

One more cost we found by reading. Any site's return had all unrevised alerts read again, and while one site is away that is every alert of the last hour. Each shard now notes the first record that it has left to each site.

## Risen allowances
The profile of the collapse was 40% `Rescans`, and nothing asks for a pass when a site comes or goes. But at 0.6 first claims an event, each site's `FilterStrategy` runs out of credit after about 76 s, and takes up its allowances.
`rig --sites 600 --carrier --phones 30000000 --history 0` showed the same: ten slow sites from second 20 and twelve cut off at second 35 cost little, and from second 52 to 110 the shards' work was up to six times the usual.

| cause | the change |
| --- | --- |
| A pass began as soon as the last had ended and a further site had risen, many times in a beat. | At most one begins in a beat. A match that needs the new allowance can wait half a second longer. |
| It read the flags of every packed key, at a cache miss each. | A bit of the slot tells which keys are notable. |
| A pull that went to all sites makes each a party of the key, and unpacking searched the parties for each. | They are appended. |
| `OwedPulls` worked out all sites' ceilings for each site that owed an answer. | Once for each round. |

A later run with 1,000 sites had the second and the fourth of those changes, and sites that take their allowances at once. It held five sites away and ten slow on 2.7 cores.
It then showed revisions as a quarter of the shards' work: to ask whether one site may hold an event, they worked out the ceilings of all. They now work out that one.
**We have no clean run of the last changes.** The one that we made shared its cores with other programs, and its sites lagged by up to 1.3 s.

## What stands in the way
- A pass still reads all keys that lie on the scratch disk, and evaluates every key whose known events are a hit, although an alert may stand for it.
- While sites come and go, all pending keys are evaluated again every 2 s (`Wakeups.sweep`), and the list is read from its start. Most have nothing to do with those sites, but only the log's index can tell.
- After a promotion in a surge, the sites answered scans until the run ended. We suspect the replay from all sites that each absent site's return calls for (`ShardProgress.pay`), since it reaches further back the longer some site stays away. Not traced.
- The first alert that names a site waits while that site's sent events are indexed.
