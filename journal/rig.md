# A rig for the coordinators' full load

## The problem

On real machines, with 400 sites and 30 million phones, 9355888e fell behind and never recovered from a takeover. No test on one machine had shown that.
A local cluster has a few sites, so a lookup "at every site" cost nearly nothing. The simulator has many, but it charged a flat price for a statement, and nothing for the store or the log.

## Options

| option | why not, or why |
| --- | --- |
| 1,200 real members | At about 250 MB each, they need 300 GB. Not tried. |
| Four real sites with the allowances of 400 (`cluster up --spare-shares`) | It shows the cost of many keys, but not of many sites. Kept as an option. |
| The simulator with more charges | It knows only the costs that we thought of, and no collector, cache or lock. Done too, see below. |
| Made-up reports from fake sites | Cheapest, but they would not answer pulls and scans as real ones do, and alerts could not be checked. |
| **Real coordinators, and real site cores without replication** | Chosen. |

The rig keeps all 400 sites and scales the phones with the active location's cores. The other locations run on the sites' cores until they take over,
since reserving cores for all three would leave a third of the load. JIT compilers are not confined, as their work does not shrink with the phones.

The full size does not fit 32 cores. With 167,000 events a second, all but the active coordinators took 2.8 to 4.6 cores, of which about one is fixed. So a quarter of the cores
go to the coordinators, and 32 cores play a third of the phones. We ran only 1 and 2 such cores on a quiet enough machine, so larger sizes are a calculation.

## Full windows

We load the history as late events through the usual path, so that claims, limits and marks arise by themselves. The rival was to fill the sites offline.
Coordinators would then begin with a load from snapshots, without limits or marks, and every run would begin with a takeover. We did not build it.
Seven in eight harmless calls of the history are left out. After the warm-up the coordinators knew 2.33 million keys, for 2.5 million phones.

## What went wrong

| what we did | what happened | the change |
| --- | --- | --- |
| Each site reported its figures for the console. | That was 35% of the sites' samples, and came from all at once. With 1.25 million phones on four cores they lagged by up to 10 s. | Left out. With fewer codec threads and longer collector pauses, made at the same time, the lag fell under 200 ms. |
| The history began at six times its speed. | Cold code met a claim on every key. Sites lagged by seconds, and 54 were named. | It gathers speed. The first 45 s then had a lag under 220 ms. |
| Six times as the top speed. | On shared cores, both later runs still stalled for some seconds. Making calls was 42% of the sites' samples. | Four times. |
| One thread shaped all lines. | In one stall, the voters lost each other. We suspect the shaper, but did not prove it. | Five threads, and its lag is shown. |
| We trusted `nice` to keep other work off the cores. | Linux's autogroups share a core evenly between shells. Sites lagged by 8 s on half-idle cores. | The `foreign` and `lag` columns. |
| async-profiler 4.1 as an agent from the start | It crashed Java 17. | Flight Recorder. |

## The collapse

`insitu rig --cores 2 --history 0 --storm ordinary --seconds 100 --lose 2=s7 --kill 50=active-location --down 100`, with `--build` naming 9355888e.
That is 2.5 million phones. It is one run on 16 cores, of which other programs took seven.

| | before the takeover | in the 50 s after it |
| --- | --- | --- |
| planted matches alerted | 198, median 810 ms, slowest 1,503 | 0 of 202 |
| wire bytes per 1,000 events | 610 to 1,780 | 15,000 to 48,000 |
| open keys | 5 or fewer | 300,000, and rising |
| shards loading | 0 | 64 throughout |
| healthy sites named | 0 | 15 |
| first page of the pending list | 82 ms | never |

The sites lagged by up to 1 s in the first 20 s after the takeover, and by under 330 ms from then on, while the coordinators fell further behind.

## What it found in the first fixes

- With 400 links, decoding was 56% of a coordinator's samples, and `RecentTexts.rankOf` alone 36%. Each link has its own table, and all are cold in the cache. A benchmark of one link does not show that.
- Each change of the unheard sites walked the open keys, and 400 slow sites change many times a second. With `SiteQuota` on the control thread, that kept a coordinator 148 s behind on cores that were not full.
- With full windows in a `mixed` storm and one site cut off, two cores were 96% busy, and the hot number made alerts late. Shards took half of the time, and the collector paused for 5 s in 40.

## The simulator's charges

| work | µs | source |
| --- | --- | --- |
| a get, a seek, a scanned row | 6, 16, 0.6 | `RocksDbStore` with a million rows of 48 bytes, in the calling thread's processor time |
| a batch, a written row | 1.3, 1.7 | the same |
| an entry of the log, and each of its bytes | 50, 0.1 | guesses |

A thread pays for the calls that its task makes. The log has a thread of its own, and an entry's proposer and readers hear of it once that thread has paid. The state changes at once, which is too early.

With the charges, nine tests failed that slow their coordinators down 10 to 100 times, by alerts that were up to 0.9 s late and by answers that had yet to come. Their slowdowns were chosen for the flat prices,
so they keep the hardware that they had. `insitu recovery` always charges. We have not looked at whether any of the nine shows a fault of the system.

## Each rule's bytes

`explain --trace` split a lane's shared claims evenly, and left out the alert log. On a small storm it gave 2,655 of 4,050 bytes, and 14% of them to a rule that no event is relevant to.
Naming a cause in each claim and mark would change three formats, and would still charge all to the first rule that needs a record. So we simulate each lane, and each rule alone, and divide in proportion.
That gave 4,497 of 4,507 bytes, and nothing to that rule. With four rules it took 12.1 s in place of 6.6. A live cluster can't do this, and its figures still have both flaws.

## Skipping silences

In a silence of over 20 minutes, the simulator lets cluster time leap. Monotonic clocks must not, or every coordinator would believe that it had paused, and load its shards anew.
At first each clock took the leap for lost time, and its pings raised the upkeep 2.5 times. On 145 minutes with two silences, the 110 alerts are now the same to the byte, and the run takes 20 s in place of 44.
Upkeep is 0.5% lower. Records are 3% lower, nearly all in the minute after the longer silence, probably as claims are swept a few at each beat.

## Two long runs
| run, with `--lose 2=s7` | cores | result |
| --- | --- | --- |
| `--cores 1 --sites 100 --history 0 --storm-at 0 --seconds 1800 --hot-at 900 --site-java-option=-Xmx8g --site-java-option=-Xms8g` | 4 | Every promise held. The slowest of 7,224 alerts took 1,259 ms. |
| `--history 400 --history-speed 5 --halve 15=135 --seconds 205` | 8 | No site was named. Alerts took up to 2.7 s on half of the cores, and none was late after their return. The run failed all the same: the pending list took 2.2 s meanwhile, and nine alerts were late while the sites still caught up with the history. |

Each is one run on virtual AMD EPYC cores.
