# Backtests

## The problem

A mistyped threshold went live as "costs 0.0 events a second", and raised 6,757 alerts. The only backtest needed all events in one file. The aims were the reference's alerts
from the events where they lie, an hour of a mean site (18 million events) within 60 s, and no live alert late meanwhile.

## Who does the work

| option | for | against |
| --- | --- | --- |
| A version that prepares from an hour back and is never activated | It would measure its own bytes. | Each try changes the catalog of 400 sites, writes claims into their logs, and opens keys on the live shards. A mistyped rule, the very case, then loads what live alerts depend on, and a cancelled one leaves its claims behind. Each threshold needs a version. Not built. |
| Fetch all relevant events | Simple. | 200 MB from each site, which is 80 minutes at a third of its line. Not built. |
| Fetch all events of a sample of the keys | Cheap, and good for floods. | It misses the rare matches that a good rule has. It is what remains of the next row when time runs out. |
| **Weigh every key at its sites, add the weights up, and fetch the candidates** | It changes no state, any member can do it, and it needs only `Filter` and `Evaluator`. | The live bytes can only be estimated. |

Both steps go by the keys' hashes, and each result says how far it got. That one mechanism bounds the site's heap, the line and the coordinator's heap, and makes a stopped backtest a fair sample.
Each task is complete in itself, so a member keeps nothing between two, and another can take over at any point.

A backtest is not in the coordinators' log. It can be worked out again, so a client repeats its `PUT` after a failover.

The filters are those of the rule with all its numbers one step lower. Every variant is then judged on the same fetched events. That is why only one lower value is offered.

## Speed

`benchmarks/backtest`: 17.8 million calls at one real site of three members, a line of 1 Mbit/s, and a limit of 60 s. The six nodes shared three cores, and so ran without the optimizing compiler. Each figure is one run.

| rule | an event at a time, and a key's whole span (65346344) | blocks, and only a key's heavy slots (58d8f20c) |
| --- | --- | --- |
| `hot_number`: one pass, no key listed | 21.2 s | 5.7 s |
| `probe_then_pump`: 566 alerts | 34.0 s, 150 kB | 11.3 s, 137 kB |
| `premium_roaming`: no candidate, as there is one site | 43.0 s, 368 kB | 34.4 s, 389 kB; another test had the same cores meanwhile |
| a rule that lists every key | 45.1 s, 384 kB | 24.4 s, 569 kB |
| the main rule without its count of sites: 198 alerts | stopped at 12% of the keys | 34.0 s, 809 kB |
| the same with 24 for 2400 | stopped with no result | stopped at 0.2% of the keys: "about 27,477 alerts" |

The first row is the gain of the blocks alone. The gain of the slots alone shows in the bytes of the fifth: 256 kB had fetched an eighth of the candidates, so all would have taken 2 MB, and now take about 0.7.
They cost three bytes for each heavy key, which is the rise in the fourth row. What is left is mostly the line: at 40 kB a second, 809 kB take 20 s.

A site among 400 lists every key and also fetches, so we estimate 45 s for the main rule. That was not run at full size.

Slots are at least a 32nd of the span. A window of seconds is therefore weighed as one of minutes, and gives more candidates than it should. A shorter span helps.

## Beside live alerts

The first run on the rig was a collapse: within 15 s all 400 sites were named, and they never recovered. The rig's sites share a few cores. Each pass allocated 4 MB of tables however few
events its site had, decoded every column of every event on the site's thread, and was asked for its progress five times a second. We sized the tables by the events, read blocks, and ask many sites only once a second.
Those three changed together, so what each gains is not known. [The documents](../docs/trying-rules.md#what-it-costs) have the runs since.

With a mistyped rule, which lists and fetches every key, the rig collapsed again, within 10 s of the start of the backtest and the investigations. Its 400 sites and its network filled their six cores, while the
coordinators used 1.4 of their two. So that run shows the machine's limit, and also that a backtest did not give way on a member that is short of processor time. A pass now waits four times as long as its last slice had to queue.

That did not help: two more runs collapsed in the same way, one of them with the investigations warmed up first. The wire carried 3 MB a second at most, as in the run that passed, so it is probably not the bytes.
We did not profile the sites' processes, and did not run it on more cores. The pause costs an idle member nothing: with it, the first five rows above took 3.6, 9.2, 28.6, 26.2 and 33.4 s, partly beside a build.
Three of the five runs on the rig also had a late alert at second 3, before any analyst had begun.

### What a profile showed

We guessed at the passes' work, at the candidates that go to every site, and at a full heap. A fourth run, with a flight recording of the sites, collapsed too, and showed almost no work on the backtest's thread.
In the first 10 s the links' threads rose from 0.3 to 1.5 cores, and the six cores were full. Then the sites' own threads rose from 0.7 to 3.5 cores, and 97% of their samples were in `KeyLookup.scanBackTo`.

So the investigations kept the collapse going. Each made an object of every event that was too new for the index. A site that lags has more of those, so it lagged further.
A member gives investigations a fifth of its time, but 67 of the rig's sites share a thread, so there that bounds nothing.

The scan now reads blocks of the key's column, and compares numerals by their codes (00b9ecfa). Nothing else changed between these runs, all with the recording, on eight cores that nothing else used:

| scan | live alerts under the load | backtests |
| --- | --- | --- |
| objects | stopped; all 400 sites unheard | none ended |
| blocks | at most 1.4 s | 22 s and 24 s, for 36 and 54 MB |
| blocks, again | 144 of the run's 300 late, the slowest after 41 s, and none lost; 268 sites named | none ended |

That is a gain, but no cure. Even the good run took 5.4 of the six cores in the load's first 5 s. We have not found what the links' threads do then, and have not tried spreading a backtest's questions over time.
All three runs also had a late alert at second 3 or 4, and the first two named healthy sites at their start, before any analyst had begun.

### A pace for all sites

Sampling each thread's processor time showed that the cost is in the number of messages. Each kind asked each site five times a second, which at 400 sites is 8,000 messages with the answers.
The links' threads of both ends rose from 0.6 to 2 cores, and the coordinators' compilers from 0.4 to 1.2. Nothing slowed the questions when the answers came late, and an investigation's retries then multiplied them.

`QuestionPace` now bounds each kind over all sites, and halves its rate when most answers are late. A fixed low rate was the alternative. We estimated that it would take a full-size backtest from 45 to 75 s, and did not build it.
The pace alone did **not** help on the busy development machine: one run before it and one with it both collapsed within 5 s. The second also had some 2,400 needless messages a second, from a fault of the rig that is now mended.
So we also put retries off while most sites are silent. Both together, alternately on a quiet machine, with 40 s of the load in each run:

| cores for everything | version | slowest live alert under the load | slowest investigation | median investigation |
| --- | --- | --- | --- | --- |
| 8 | 26f3a2df | a collapse, 1.5 s, 4.7 s | 4.1, 1.3, 2.3 s | 2,022, 273, 272 ms |
| 8 | 487480db | 1.2, 1.2, 1.3 s | 1.8, 0.8, 1.1 s | 365 ms |
| 12 | 26f3a2df | 1.2, 1.0, 1.0 s | 0.8, 0.6, 0.6 s | 245 ms |
| 12 | 487480db | 1.2, 1.1, 1.0 s | 0.9 s | 356 ms |

The two commits also differ in other work, among it that mending of the rig, so the gain is not the pace's alone. The old version's collapse had begun before the load did.
With four more cores neither version is late, so much of the trouble was the rig's own. The price is 110 ms for each investigation under a steady load.
Each run that reached its summary, of either version, had one to four alerts of up to 2.7 s before the load began.

### On too few cores

We ran the rig six times on six cores, so that 400 sites, the network and the compilers had four (ac6b6aa0 and 51ea9b05). In four runs it collapsed in its cold start, before any analyst had begun.
In the other two, the sites' side took 2.3 cores. The load filled all four within 5 s, and alerts stopped until it ended, for up to 53 s.

With 200 sites on three cores it was the same, and there we sampled the threads. The lookups and the passes took next to nothing. The links and the shaper rose from 0.2 to 0.7 cores, and the compilers from 0.3 to 0.7.
One fault was ours: the pace forgave any debt of over a second, so a round of all sites went out each second whatever the rate. Each row is one run.

| the pace | slowest alert |
| --- | --- |
| as it was | 40 s; in a second run they never came |
| rounds are paid in full, down to 50 questions a second (kept) | 13 s |
| that, a fall to a quarter, and answers count as late after 250 ms (e09139ab) | 30 s |

That is no cure, and single runs can't tell the last two apart. In the last, the wire carried several times as many bytes of headers as of questions. We suspect resent datagrams, and did not check.
We did not have sites refuse the work while their reports are late, since the work is not what costs.

## The estimate of live bytes

It is 5 bytes for each claim, 24 for each heavy event, 4 for each that lies in a window near a hit, and 100 for each alert. Without the alerts it is at most 7 for each relevant event, which is also the estimate for sending everything.

The first sizes were 6, 7, 7 and 330. The simulator's bytes by kind showed why they made a pattern too cheap: most of its bytes are heavy events, and the alert log's three copies of each were left out.
We fitted the present ones by eye to two seeds of generated calls, with 40 sites, 1,500 phones and 55 minutes, and `Replay` as the measure. This is the estimate over the simulated bytes:

| rule | ordinary calls: first sizes, present | with a mixed storm |
| --- | --- | --- |
| the main rule | 0.9, 1.0 | 1.4, 1.4 to 1.5 |
| a sum over 240 in place of 2400 | 0.5, 0.9 | 0.6, 0.6 |
| 300 calls in ten minutes, or two long calls, with no `QUIET` | 2.8 to 3.0, 0.9 to 1.0 | not run |
| `probe_then_pump` | 0.5, 0.7 to 0.9 | 0.4, 0.8 to 0.9 |
| two looser forms of it | 0.5 to 0.8, 1.0 to 1.2 | 0.3 to 0.7, 0.5 to 1.3 |

`BacktestTest` holds the pattern's estimate against a third seed, with 12 sites.

It leaves out the pulls that go to all sites, of which one busy phone near a match can cause hundreds. In one simulation of 0.1.0 the pattern's estimate was 18 times too low, perhaps for that reason. None of these runs came near that.
The estimate for sending everything was then 55% and 44% of the simulated `central` plan, for the main rule and the pattern. A shadow measures the real cost.

## Checks

`BacktestTest` holds the alerts, their probabilities and every variant's count against the reference, on random rules with lists, starved memory and lost messages. It ran once with 990 rules (`-Dseeds=330`).
With one slot too few fetched, all three of its languages failed within seconds.
