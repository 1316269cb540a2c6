# Why a flood still makes alerts late on eight cores

## The problem
A local cluster of 12 or 15 nodes on eight cores is given skewed keys, 168,000 matches at once, 21,000 with 6,300 readers, or 60 costly keys. Other alerts then take up to 4.6, 3.5, 3.5 and 2.3 s. We sampled every thread each second, and split each late alert at its `as_of` and `raised_at`.

## Where the time goes
All eight cores are full in each such second, and a thread waits for a core about as long as it runs. No thread is full, and the profiles are flat.

| part | the worst | why |
| --- | --- | --- |
| until the watermark passes the match | 1.6 to 2.8 s | Each site has just saved 9,000 suspicious calls in one batch, and the match has a call at each. The beat closes only when all are reported. The first burst also runs cold code, and the sites' compilers take 0.8 cores. |
| from the verdict to the reader | 1.0 to 1.8 s | The shard's queue and the commit. A coordinator's collector paused it for about 30 ms in every 100, on a heap that starts at 96 MB. |

## What we tried
Each cell is one run with the readers: the sum over about 30 alerts of what each took beyond a second. The runs alternated.

| | first round | second |
| --- | --- | --- |
| as it is | 10.5 s | 22.3 s |
| The window into the log follows the commits' time (94de05d0b) | 27.9 s | 14.3 s |
| that, and the collector's options of `insitu node` | 13.4 s | 15.1 s |
| that, and 400 MB of heap from the start | 6.2 s | 14.0 s |
| only those two | 12.4 s | |

We had guessed that a megabyte in flight was what made commits slow. With the smaller window they still took up to 1.5 s, probably since the first entries of a burst are quick and open it before the flood has taken the cores.
No variant was on time, and none differs by more than two runs of the same do. So we kept none.

## What stands in the way
A batch is saved whole, and a beat has one watermark for all keys. To let a light key pass a burst, a site would have to close the beat for the keys that it has filtered, and name the rest, as [previews](previews.md) do for reports that are already written.
It would also have to close later beats meanwhile. That is a rule's backlog, by key instead of by rule.

## More cores do not cure it
We later gave the same clusters 16 idle cores, on which their nodes also have the optimizing compiler. Each node still sees two processors, so a coordinator has as few threads as before. One run each, and two of the skewed keys on eight.

| late alerts of other keys, and the slowest | eight cores | 16 |
| --- | --- | --- |
| skewed keys | 16 of 180 and 25 of 221; 4.2 s | 2 of 244; 2.5 s, in the first 5 s |
| 168,000 matches | 13 of 214; 3.5 s | 18 of 139; 6.3 s |
| 21,000 with 6,300 readers | 4 of 71; 3.0 s | 9 of 71; 4.3 s |
| 60 costly keys | none | not run |

So the skewed keys are mostly short of cores, but the floods of matches are not only that. We did not profile those runs. On eight cores the standby's shards took as much as the active team's, and both together a quarter of the machine.

Under the skewed keys the main rule says `lagging`, and we guessed that `CostlyRuleDetector` blamed it again. In 13 s of the same calls in the simulator, no site let any rule lag.
The profile has one peak: a quarter of the active coordinator's time goes into `Windows.of`, which tests each of a busy key's events for its relevance again at every evaluation. That is some 5% of the machine in each team, so we did not expect a cache to be enough, and built none.
