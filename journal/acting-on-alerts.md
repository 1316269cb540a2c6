# Acting on alerts

To bar a phone, a user needed a webhook and a script. That took 54 s for 100 phones, and a switch could not ask its own site about any of them.

## Who adds the entry

| option | why, or why not |
| --- | --- |
| a connector that follows the log | The alert exists before its entry, and a failover repeats or loses the step between. |
| the shard's owner, in the same entry as its alert | The log refuses a second alert for a match, and would have to refuse the edit with it. Two owners can't share one limit. |
| **the state machine, as it publishes the alert** | Chosen. It is one write, nothing more crosses between locations, and a standby needs no switch. |

The outcome is a part of the stored record, in a new form. A row beside the record would have needed its own retention, backup and restore.

The limit has a row for each new entry, by number. Entry n may be made if entry n − limit is an hour old, which is one read whatever the limit is.

## A cleared phone stays cleared

A list keeps only the last edit of each entry, and an upload drops those. So a removal has a row of its own, which outlasts later actions, expiries and uploads.
An upload can't note all that it drops, since no command may take time in proportion to its list. Instead each action or edit leaves a mark, and a marked entry that is missing after an upload was removed by it.
That missed the entries which an earlier upload had brought. So a list that rules act on keeps its last upload but one, at twice the disk, and an action looks its key up there.
A mark from before the kept upload began is dated by that upload, if that lacks the entry. We had first dated it by the last, so that every upload removed it again.
A window from before the last two uploads adds nothing. Had its alert been on time, those uploads would have replaced its entry anyway.

A restored log has lost those rows. That is why no window from before its gap acts.

**Is an action a user's change?** It has to be, or a log that had lost only actions would not take them back from the sites. But a restore keeps a list that a user has changed since the backup.
So in a new cluster, one bar before the operator got to `insitu restore` would have kept the whole backed-up list out. Such a list is now restored under its actions.

## Is a member behind?

Comparing the last beat's time with the clock needs no message, but believes the clocks, and a deposed leader would look current. A member passes a barrier of its log instead, and answers for a second after it asked for that.
It does so four times a second while it is being asked, and not at all otherwise.

Lookups run on the HTTP thread. A version of a list never changes, but three things beneath it did: the table of edits, a copy that takes the place of its layers, and the pages. The first two now need no lock, and the pages take one for each small copy.

## What a lookup costs

The aim was 10,000 a second on one core, at a p99 of 5 ms, in a list of 10 million.

| | µs each | p99 when warm |
| --- | --- | --- |
| at first, with the quick compiler only | 97 | 48 to 759 ms |
| with both compilers, routes split once, the date cached, and a small answer in one write | 65 | 6.8 to 24.7 ms |
| without a further turn of the HTTP thread after a small answer | 56 to 60 | 4.0 to 4.6 ms |

Each row is one run. The list is 5% of the cost, and the kernel half. A request allocates 8 kB, in no place more than 7% of it. The margin is thin.

### A member that has never been asked

Its one core runs the code slowly and compiles it at the same time, so a queue builds. `LookupWarmup` now asks 40,000 questions of the member's own list, through a second server on loopback that has only that route.
Three runs of each, in turn, with a million entries. The first three of the six shared their host with other work.

| p99 | in the first 12 s | in the next 12 s |
| --- | --- | --- |
| without | 7,333, 4,985 and 3,637 ms | 2,437, 87 and 49 ms |
| with the rehearsal | 281, 1,001 and 133 ms | 9.8, 5.1 and 4.3 ms |

An earlier run without it had given 500 ms, which we could not repeat. **The 5 ms are still missed.** We guess that the real token and 32 connections take branches that the rehearsal does not, so that code is compiled again. We did not get a recording of that.

| when to rehearse | |
| --- | --- |
| at every start, like the batches | It takes seconds of a core, and most members are never asked. |
| once there is a list | Most lists are only for rules. |
| at the first lookup | It would compete with the load that it is for. |
| **once there is a token of the role `lookup`** | Chosen. It is left out under the quick compiler alone, which is for many nodes on few cores. |

## Edits go out together

An entry that travels alone costs 200 bytes, nearly all of it headers, and every site gets it. So a site was first sent a list's edits at most every 500 ms, and a gateway reads them once for all its sites.
The first edit after a pause goes at once. In one run before and one after, 1,000 bars at once took 0.87 s and 1.25 s.

On the rig, with 400 sites and 20 planted matches a second, `THEN` took the sites' lines from 4,310 to 5,990 bytes for 1,000 events. Of that, 740 are the updates, 290 headers, and 450 the catalog, which the first filling changes.
Both runs were overloaded on their two cores and missed the deadlines, so they tell nothing of times. No run without the pause was finished to compare with.

**A trickle of bars is dear at many sites.** With 3 matches a second, one run each:

| | bytes for 1,000 events | of which headers | coordinators' cores | late alerts of 90 | lag of the rig's sites |
| --- | --- | --- | --- | --- | --- |
| without `THEN` | 1,683 | 269 | 0.63 | 0 | 0.4 s |
| with it | 6,145 | 3,081 | 0.82 | 68 | 2.9 s |

The rig called its machine too busy for the second run.

## A cheaper trickle

We had suspected an fsync at every site at the same instant. But the rig's sites keep no log. On 16 cores the same trickle made no alert late, and took 0.7 more cores at the sites and the network, and 0.15 at the coordinators.
That is 800 updates and 800 acknowledgements a second, each through TLS, the kernel and the rig's shaper. All 400 sites share a few cores there, and real sites don't. So the late alerts were most likely the rig's own.

The bytes were real, and two thirds of them were headers. `ActingRuleTest` counts them for three bars a second:

| | bytes a second on a site's line |
| --- | --- |
| every 500 ms, by TCP | 678 |
| every 750 ms | 470 |
| every 500 ms, updates and acknowledgements as datagrams | 340 |
| **both** | **244** |

An alert may take 2 s and its entry 3 s. So 750 ms is the longest pause that leaves time for the line and the site's log. Only the next message shows that a datagram is lost, so a small update is repeated after 500 ms, where a piece waits a second.
Each acknowledgement had also gone into the alert log. While edits keep coming, the sites' versions are now logged every 5 s. A version that the gateway did not send, such as one that a restore has lost, is still logged at once.

On the rig, in seconds 5 to 25 at 250,000 events a second, one run each on 16 cores. None had a late alert.

| bytes for 1,000 events | on the lines | between locations | coordinators' cores in seconds 25 to 30 |
| --- | --- | --- | --- |
| without `THEN` | 777 | 693 | 1.03 |
| as it was | 2,013 | 884 | 1.17 |
| **now** | **1,297** | **738** | 1.05 |

On eight cores the rig's cold start overloaded it, and it named all sites in each of six runs. 112, 89 and 18 of 120 alerts were late before, and 55, 20 and 30 after. The first three runs shared their host, and there was none without `THEN`, so they show no gain.
The price of the longer pause is that a bar just after another takes 0.65 s where it took 0.40.

An update still spells each entry twice, once for its expiry, and an acknowledgement is a third of what is left. Sending ahead of the acknowledgements would save those, but a broken connection would then show only seconds later.

## Wrong guesses

- `simulate` runs the real state machine, so it acted, which it must not. It now takes `THEN` off its rules.
- The ordeal's first check replayed the log one command at a time, and reported lists as lost. The log's verdict on an alert depends on its entry's index, so the replay had other alerts. It now keeps the entries whole.
