# A slow coordinator made more work for itself

## How it showed

With first claims spared their lookups, a takeover in the rig still did not end. The shards were idle: they took 14% of the samples, the control thread 44% and the links' thread 33%.
Our guess had been that statements cost the time. It was messages. A round of lookups is a request to 400 sites and an answer from each, half of them relayed, and one began every 50 ms for each 384 slots.

Being late then added work:

- Rounds piled up, and each page searched all of them for its cursor (16%).
- A request was sent again after 400 ms, while its answer waited in the coordinator's own queue.
- The sites looked overdue, so the gateway subscribed again by nine paths, and each greeting had everything asked anew.
- A busy site fell behind the quiet ones in the same queue, and was left out as stalled. Its return set the replays of all sites back.

## The changes

| change | where |
| --- | --- |
| With over 128 sites, rounds are further apart and of any size. None begins while 512 answers are owed. | `LookupQueue` |
| A scan is not repeated while answers to earlier ones still come. | `RecoveryScheduler` |
| A gateway adds to its timeouts twice the median lateness of the last fifteen sites that it has read. | `SharedLateness` |
| It gives up no site whose messages it has yet to read. | `SiteGateway` |
| A stall does not count the time in which the coordinator is behind. | `StalledSites` |
| The window's floor and its target grow with the number of sites. | `BulkWindow` |
| A relayed message no longer searches 1,200 members for its sender (4%). | `Inbox` |

Together they took the load from never to 16 s. They were not measured one by one. A median was chosen over the gateway's own loop time because that misses a queue in the kernel or the links' thread,
and over the greatest lateness because one dishonest site could then hide another's cut.

## The control thread

It hashed each key twice, and went through each message four times to count its bytes. It now hashes once, and counts what waits only if something does.
A gateway passes statements to its teammates plain (`TeamBundles`), where it range-coded them a second time.

In the rig's load, taking in messages was 9% of an owner's samples, where its shards were 39%. The time for one statement was not measured by itself, nor was the gain of the plain bundles.

## Backpressure

It tripped when any shard had waited 250 ms at a tick, which a beat's burst does at half of the cores. And it never slowed a site under 500 pushes a second, which 400 sites exceed together at a far lower rate each.

- The delay that counts is now the *least* of a whole second, as in CoDel. A burst that drains counts for nothing.
- From the third such second on, the rate that a site keeps is halved each second, and it rises again as slowly.

Our first floor was 31 a second, which suits the full size. The rig's sites are a twelfth of that size, and push five. With the cores halved for two minutes, keys waited 90 s and no batch was refused.
The floor is now 400 a second for all sites together, and a site's burst is at most 15 s of its rate.

| floor | longest wait in two minutes of halved cores | open keys | refused | the queue was gone |
| --- | --- | --- | --- | --- |
| 31 for each site | 92 s | 110,000 | none | 60 s after the cores returned |
| 400 for all sites | 14 s | 17,000 | about 175 batches a second | 30 s before they returned |

Each is one run, and neither named a healthy site. The machine was less busy in the second, so not all of the gain is the floor's. Its alerts could not be timed:
from a disturbance in its warm-up on, all of them read about 16.5 s too slow, also with empty queues. We suspect a freeze of the machine that parted the clocks.

Claims are still not counted in a batch's load, so a cold start is not slowed.

## A site that is cut off while its line is busy

A site announces a large message, and its gateway then waits as long as 1 Mbit/s needs for it. A part of a report could have 512 kB, so a cut in that moment was noticed 5 s late.
Parts now end at 32 kB of the line, so the next announcement is a sign of life every quarter of a second. Watching the bytes arrive would not have helped a new gateway, which sees none of them.
One event of 256 kB can't be split, and still hides a cut for two seconds.
