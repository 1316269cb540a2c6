# Rationed lookups

Each figure is of one run, and other parts of the system changed between the runs. The rig called every run too busy, as its sites lagged by over 400 ms just after the kill.

## The problem
At the full size, [a takeover in a storm with full windows never ended](full-size-with-a-line-scheduler.md#the-second-probe-takeovers-in-the-second-window). The rig showed the same on eight cores: 60 s after the kill it had half of the keys, and its sites were 30 s behind.

The profiles and metrics showed five causes:

1. Each key with news was opened and looked up at all 400 sites, with two windows of its events. The lists of slots were half of the rig's bytes.
2. The open keys gave the collector up to two and a half cores.
3. `BulkPace` takes an owner that is busy with other work for a slow one. Asking for less then lowers the measure further.
4. A snapshot brought a busy key up to three times, and its events last. They also reached back too little for the windows since the checkpoint.
5. The hosts took 45 to 53% of the lead's processor time, and at first up to 44% of its teammate's. That most likely made the unmoved shards late, and silenced the lead.

We had guessed that lookups filled the sites' cores. On the rig, all scans were 12% of the sites' core threads. A later probe found senders that retried refused batches.

## The roofline
These are estimates from the storm's make-up. It has 30 million claims, and 1.5 million near keys at about five sites each, with up to 24 million events in a window. That is about 66 million statements, or 400 MB.
The busiest site has four times the mean, which is 32 s of its whole line. On the rig a statement takes about 10 µs of an owner, with decoding, routing and collecting, so each of three owners needs 220 s of processor time.
So a cold load of a location can't take much under 40 s. No part of that profile is over an eighth.

## The options
| option | verdict |
| --- | --- |
| A fixed rate of lookups | A calm takeover needs about a hundred for each shard at once, and in a storm that is ten times too many. Not built. |
| A share of the owner's measured speed | It misses full lines, and the measure is the one that fails. Not built. |
| Load the near keys from the log's events | Each owner would decode all 24 million, and still lack the terms. Not built. |
| Rank keys by their weight | All of a `mixed` storm's keys weigh more than a hit. Not built. |
| **A share of the bytes that the scans have brought** | It bounds a load's whole work, whichever part is the slowest. Below the slack nothing changes. |

Keys are ranked by what their news adds, since the chance that a statement completes a match grows with that. A key without a lookup is parked, as one without heap is. So checkpoints, gaps and the pending list needed no new state.

## What each step gained
The rig had 400 sites, 2.5 million phones, two cores for the active location and one site cut off. The storm's age differs, to fit the runs into five minutes, so the rows compare only roughly.

| build | storm's age, s | loaded after | planted matches late | slowest | batches refused |
| --- | --- | --- | --- | --- | --- |
| before (0d474416) | 610 | not in 65 s | | over 30 s | 15,000 in each 5 s |
| rationing with a slack of 24 kB a site, and two passes | 610 | not in 60 s | | 58 s | the same |
| a slack by the heap, a window, and long parts | 610 | 62 s | | | about 70 |
| the replay first | 484 | 47 s | 118 of 340 | 47 s | none |
| the same | 404 | 33 s | 45 of 220 | 8 s | none |
| near keys and full sites first, and fewer repeats | 564 | 56 s | 142 of 260 | 60 s | 52,000 |
| a sixteenth for lookups, kept ranks, and a cap on what is under way | 504 | 49 s | 137 of 320 | 21 s | 2,100 |

Where the run lasted, alerts were on time within 8 s of the load's end. The run with a storm of 564 s ended with 16,000 keys still open, and five matches of its sample without an alert.

Rationing alone gained next to nothing. With 16 sites, one of them cut off, most planted matches were on time, but the load crawled at 15,000 statements a second. That showed cause 3.
Without the cut and with the window, one core loaded 1.25 million phones in 36 s.

## At the full size
A probe ran the build of the fourth row. After a teammate's death the survivors loaded in 22 s. The rest went badly:

| what happened | why | the change |
| --- | --- | --- |
| The teammate restarted, took its shards back, and raised no alert for 30 s. In the next location, a link between teammates was taken for broken. | The gateways' queues to one owner dropped about 500 messages a second. We infer that each loss called for urgent restatements, which filled them again. | At most 4 MB is under way, and many sites' restatements of lost reports come in parts. |
| That hand-back and that change of location were needless. | | `HandBackDelay`, and a second more for all timeouts while lookups are rationed. |
| The third location loaded in 105 s. | It had a minute to replay, went shard by shard, and spent a quarter of the shards' time on logging restated events again. | A rationed load goes pass by pass. Events that came in reports are not logged again. |
| **Two alerts had too low a probability, and eight were missed.** | In the order by shards, the second pass can overtake the first. Its bare terms then counted as the site's whole answer for an open key. We had reasoned that it never overtakes. | Bare terms no longer count so. |

Only the rig and the simulator have run these changes. Neither has shown the dropped messages, so the cap's gain is unproven.
On a rig of 40 sites, a restarted member was ready within 20 s, and took its shards back after 52 s, when the pushes had fallen to 2,400 a second.

## Rationing when live keys are late
2934ce00 also rationed once a load had left live keys waiting for 4 s. That made slow coordinators worse, and we removed it.

    insitu recovery --sites 20 --phones 80000 --seconds 330 --storm-at 0 --slowdown 70 --budget 200 \
      --kill 150=active-location,175=active-location,200=active-last --cut 160=s3 --down 20

| build | late alerts of 2,436 | the slowest | the lag ended at second |
| --- | --- | --- | --- |
| before | 368 | 67 s | 313 |
| with that rule | 594 | 82 s | 303 |
| without it | 382 | 12 s | 307 |

The small storm with changes of rules, on real processes, ran twice with that rule. One run had 66 late alerts and 197 late held matches, by up to 22 s. The other never rationed, and had 2 and 150, by up to 8 s.
The pending list went unanswered for 41 and 30 s. Its two workers were full of weighing and evaluating, at 0.1 to 0.8 ms a key, so lookups are not its trouble.

## What the ordeal found
Its seeds with tiny limits now lower the slack too. One showed that a key with an overdue lookup was left out of the pending list if it had an older listed window.
Seed 1000007024 showed an older bug: an earlier hit was passed over for a proposed alert, which the log then refused. Both are mended.

## What is left
- A match whose known events are no hit, and whose last events are light, can wait for the whole load.
- While a site is away, the pending list waits for the replay: 12 to 31 s on the rig. After that a first page takes 2 to 6 s, and more if sites return.
- The rig's first 15 s go at a third of the later pace, while code is compiled.
- A successor of an owner that was still loading logs the events since the old checkpoint again. A checkpoint could say how far they are logged, apart from how far they are decided.
- A member that waits to take its shards back counts as lost. So a further death may move the whole location.
