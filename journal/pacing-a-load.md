# Pacing a load, and sites that return during it

This follows [loading at the speed of the lines](loading-at-the-speed-of-the-lines.md). Unless it says otherwise, each figure is of one run, and other parts of the system changed between the runs.
So the runs on real processes do not show what one change gained.

## The problem

A check on an overloaded machine had 900 late alerts in a small storm with five takeovers, where the release had 5 on an idle one. On eight cores of its own, the same build had 38, all just after two sites had returned.
So most of the 900 was the machine. But a trace showed why a busy machine was so bad: whenever a queue passed 40 ms, the window for bulk work fell to 1 kB, and it took seconds to grow again.
The window had two modes, an earned share, a twin for lookups and a way round it for the pending list.

At the full size, an owner that had dropped its shards had 0.7 of 10 million keys after 45 s.

## The pace

| option | result in the simulator |
| --- | --- |
| One window that heeds only standing queues, as CoDel does (38bd917e) | 9 of 34 tests of lateness failed. It grew while little was asked for, and then made queues of 1.1 s. |
| **Credit by the owner's measured speed** (`BulkPace`) | 3 of the 34 failed at the first try, and none once the order of the scans was mended. |

A window that reacts to delay can't tell its own queue from a busy machine's. A measured speed falls only as much as the machine is slower, and needs no floor that suits both a real coordinator and one that is 100 times slower.
The modes, the twin, the earned share and one of three lookup queues went with it.

We got the measure wrong twice:

- **Idle time counted a quarter,** to bound the growth. One site's scan then took 4 s to reach full pace. Now only polls with work count, and it takes 2 s.
- **Only bytes counted.** With 400 sites an owner took 2,000 messages a second, and applying their statements was 7% of its time. It measured 300 bytes a millisecond, and gave the scans 3,000 statements a second.
  A message now counts for as many bytes as there are sites.

## Each return began the replay anew

On the rig, 54 sites were named after a takeover, and came back one by one. Each return made all 400 sites name their keys again, and the snapshots never got a turn. The full-size run had the same profile.
An owner knows which keys it has weighed without a site, so that site's snapshot is enough. We kept the replay for a debt that is inherited, since a checkpoint holds only its beat.

Limiting how often a replay may begin was the rival. It would have kept the cost of each, which grows with the time since the takeover. Not built.

## The smaller causes

| what a trace or a profile showed | the change |
| --- | --- |
| Half of the lookups' messages were for rounds of about 40 replayed keys. | With 128 sites or more, those keys ride in the live rounds. |
| A lookup's slots crossed the link to a teammate once for each of its 200 sites. | The link codes a repeat as one bit. |
| Scans were 37% of the sites' samples after a takeover, mostly for empty buckets. | Two flat arrays tell which buckets are in use or were mentioned. |
| The tree that ordered the lookups was a third of the control thread at full size. | 129 queues by rank. |
| At full size 85% of the keys were loaded in 22 s, and the busiest sites took 20 s more. | Sites with many parts left get their turns first. |
| Each site named a key in each pass, and each name had it evaluated. | Once for each replay. |
| The last mentions of a cold start held 150,000 first claims, and all verdicts waited for them. | About 8,000, and 128 more for each site. The replay brings the rest. |
| A pending key stayed live work, so a return looked up 7,000 keys ahead of the matches. | It is overdue work once it rests. |
| Each change of a rule or of the unheard sites evaluated and listed all pending keys. | Only those of that rule or site, and the others at most every 2 s. |
| A key that moved up from overdue work brought its wait along, so the live queue seemed 7 s long. | Its wait begins anew. |
| In a cut, half of the shards' time went into decoding a site's whole beat for each key. | Rows of eight events. |
| Each later page of the pending list waited 125 ms, and walked all keys in progress. | It waits for nothing, and reads only as far as its rows. |
| A match that looks like the storm at the site that names it waited for the whole replay: 8.9 s in `MatchesInAStormTest`. | A key that another site's snapshot has brought moves forward: 6.8 s, and under 5 s with the faster start. |

## What we did not do

- **Let the snapshot leave out the claims that the replay has brought.** Members can disagree on when a key was last mentioned, so a claim could be left out of both.
- **One pass for the replay.** Matches of a long outage would be spread among all its first claims. So there are three kinds of scan, but still seven cursors.
- **Drop the order by shards.** Owners that kept dying then finished no shard.
- **Answer the pending list from the log alone.** It would be quick, but could lack a window that is due. It still waits for the replay's names and for each shard's turn, and its windows are still rows.
- **Mend `RisingAllowanceTest`** by a scan for heavy keys. That would pass the test, and still miss a key whose weight is spread over several sites.

## What was measured

The rig had 400 sites, 1.25 million phones, two cores for the active location and six for all else, in a `mixed` storm with one site cut off. That is half its usual load for each core, and its windows were not full.
With the default history, the rig's own sites overload eight cores before any fault. A profiler ran, and the rig called each of these runs too busy.

| build | loaded after | planted matches late, of 180 | slowest | healthy sites named | longest wait for the pending list |
| --- | --- | --- | --- | --- | --- |
| the measured pace | not in 40 s | 109 | 18 s, and 22 not seen | 76 | over 38 s |
| and no replay for a return | half in 45 s | 94 | 17.5 s | 13 | 31 s |
| and messages count, with shared rounds | 17 s | 25 | 15 s | 0 | 8.8 s |

The small storm with five takeovers went from 38 late alerts to 10, and its longest time without a whole pending list from 28 to 11 s.
The small storm with changes of rules had 420 and 527 late alerts with builds from halfway. Its two workers were full of evaluations, under the quick compiler alone.

With all changes (39a1fd1a), each on sixteen cores of a quiet machine:

| run | result |
| --- | --- |
| the rig at its usual load, with full windows | Loaded in 49 s, where a third was in after 45 s. 150 of 260 matches were late, the slowest after 10.5 s, and the pending list waited 46 s. No site was named. Both cores were full, batches were refused, and the rig called the run too busy. |
| the small storm with changes of rules | 59 late alerts, by up to 7.8 s, and 13 s without a whole pending list |
| three sites and 2.1 million phones on one core: a cold start | no late alert; the slowest took 0.9 s |
| the same, with a takeover after a minute | loaded in 12 s, where it took 19; the slowest alert took 1.3 s |
| the same, with a takeover in the third second | loaded in 9 s, where it took 25; the slowest alert took 1.8 s. An earlier build on only eight cores had 70 late, by up to 6 s. |

So the 30 s are missed at the rig's usual load, and so are the 2 s while it loads.

## A return while rules change

The small storm with changes of rules had 62 late alerts and 348 late held matches, where 13a6be9d had had 4 and 60 with another seed. We ran both builds with seed 9303.
Each run had 15 nodes on eight cores of a busy machine, and so only the quick compiler. None had a wrong or missing alert.

| build | late alerts | late held matches | longest time without a pending list |
| --- | --- | --- | --- |
| 13a6be9d | 18 | 188, by up to 32 s | 43 s |
| 13a6be9d, profiled | 22 | 137, by up to 27 s | 17 s |
| d5f2c54f | 62 | 348, by up to 25 s | 36 s |
| a build just after it, profiled and with counters, twice | 75 and 50 | 361 and 375, by up to 9 and 24 s | 23 and 30 s |

So the old build is late with this seed too, but under half as often. The runs are not quite alike. The third edit of a rule was answered at second 28 in the new build, before a site returned at about second 38, and at second 48 in the old.
So the new one may have had one more version of a rule to prepare at the return. We did not measure how much that explains.

**We guessed wrong that [the record of what was sent](one-record-of-what-was-sent.md) was the cause.** It took 13% of the shards' samples, and 22% during the cut. The marks had taken 20%, and the shards of both builds had the same total: 4,232 and 4,251 samples.
Most of the added lateness comes in the 15 s after the return. No site is unheard in the first ten, and the record then takes 5.5%.

Counters of turns by flow, in one run, showed what happens at the return:

- The site's backlog comes as news, and makes about 6,100 keys live work within four seconds. It was away at the takeover, so they need urgent lookups too.
- The two workers give about 3,000 live turns a second, and no part of the profile stands out.
- The live flows of `Obligations` take equal turns. So the two for bulk get about two thirds of them, and new keys of short reports about 550 a second. Some 400 of those come each second, besides the 1,200 that the site has named as recent.
- Short reports therefore waited up to 4.6 s for one turn, and held hits up to 2.8 s. A key that needs a lookup takes two turns. The owner was paused before it had caught up.

Equal turns are older than 13a6be9d, and we did not find which change made the counts worse. Nothing was mended. Next we would give held hits and short reports several turns for each of a bulk flow, or make a returned site's backlog overdue work.

In two runs, seven alerts of the added rule were also up to 4.5 s late at second 90, with no fault in force. The one with counters had short queues then. We did not trace that.
