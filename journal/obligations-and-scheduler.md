# One table of obligations, and one scheduler

## The problem

At full size the shards fell behind and stayed there. Once they were stuck, 59 to 73% of their time went into walks over the open keys, so each open key made every tick dearer.
A walk ran for the statistics, for the overdue keys, for the waits, for the heap, for the checkpoint, and on each beat to find who could go on.

Nothing recorded what a key waited for. Six classes guessed it from nine flags, and guessed differently. Backlogs ran only on an idle worker, with three exceptions that had been added as each starved.
A shard published its gauges only when no later tick was waiting, which under overload was never.

## What we built

- **One `Obligation` for each key and rule,** with its own ends and one `Blocker`. It replaces five maps by rule and the key's shared spans. A beat for one rule no longer evaluates the key's other rules.
- **One table,** whose indexes are all the same `SortedQueue`: by blocker and age, by awaited beat, by timeout, by lag, and by turn. Counts and oldest waits are read off the indexes.
- **One stride scheduler.** Live work gets 12 parts, overdue work 3 and upkeep 1. The shares are a first choice, and we measured no others.
- **Lateness from evidence.** A rule lags if a queue is over 2 s long, or eight keys are past their deadline or have just had late alerts. Any owner logs that, and not only the lead.

## What each change gained

| change | before | after | how it was measured |
| --- | --- | --- | --- |
| no walks | a beat, a tick and a checkpoint visited every open key at least six times | they allocate under 8 bytes for each of 20,000 waiting keys | `ColdStartTest.aBeatATickAndACheckpoint…` |
| waking only sleepers when the unheard sites change | 15% of a stuck coordinator's samples | a key that is due already is not touched | the rig, 400 sites; not profiled again |
| going on after a key's last alert | 780 of 1,000 held alerts within 5 s | all | `HeldWindowsTest`, simulated |
| gauges that count the mailbox | they stood at their last healthy value | within 1 s of the true delay, and the rule lags within 4 s | `LateStatusTest`, simulated |
| asking each shard for its share of a page | 64 shards read up to 501 rows each | 31 each, and again only if a shard fills that | counted |

## Wrong guesses

- **The first table still woke every key when the unheard sites changed.** We took that for a rare event. Among 400 sites under load it happened many times a second.
- **A key's budget shrank with the queue, to 125 µs.** With 400 allowances an ordinary key needs more, so under load keys of four events went to the background and were evaluated twice. The budget now has a part for each site.
- **Letting any class use the time that a turn earns from its mailbox** would have given a backlog twice the time of the statements. Only live jobs may use all of it.
- **Starting a cut-short evaluation at its last alert** gained nothing by itself (780 alerts both ways), since the alerts that were still on their way to the log pulled its start back. They now do so only if they are lost.
- **A page that waits only 200 ms for due keys** listed 122 needless `evaluating` windows beside 300 after a takeover, and 25 at 500 ms. Now a key's listed windows stand for it until it is a second late.
- **We expected less code.** It is about 1,000 lines more. The flags were dense, and the indexes, the scheduler and the paging are new.

## Tests that changed

`SharedWorkersTest` and `PostponedBacklogTest` demanded that a backlog gets no time at all unless a worker is idle. They now demand that under a tenth of it is done in the few turns that live work asks for.
That bound is loose, and is not the share. `SchedulerTest` holds the shares to one percent, also against a job that always wants turns.

`DeadlineCheck` now excuses a window for whose key and span a lost site had sent an event that the rule can't read, since such an event holds the window. Ordeal seeds 11 and 13 need that.
Its first form was too wide: it also covered an event of another lane that has all columns, and one whose columns already fail the rule. An independent reader found that, and both are now left out, the second by the product's own `PartialTest`.
`HeldCheck` does not demand that hold; only `SentEventHoldsItsWindowTest` does.

## Pending windows stay rows

The plan was one span for each key and awaited site, with probabilities worked out only for the page that is asked for. We did not build it.

In two profiles of a storm with a cut, on real processes, listing took 21 to 24% of the shards' time, and about three quarters of that was the search and the probabilities.

- Most of that is needed without any reader. A known hit goes first when its site returns, and a new owner must find it in the log. So each new window needs its test for a hit.
- Three clients that page through a list of 8,000 windows would have each probability worked out again on every pass, where a row costs it once.
- A new owner answers from the rows at once. With spans it would first have to look up every key of the page.

Instead, listing is charged for its real work and is one job of the overdue class, so it can take no more than that share from live verdicts. It runs only for the rule and the ends that have changed.
We did not measure the rival, so this is reasoning and no result.

## A page that may lack a match

While a replay is overdue, any of its keys may be a match that waits for no site. Waiting for all their lookups left the list unanswered, and listing them all drowned it.
A page now lists those that several sites know, and says `"complete": false`. It still waits until the sites have *named* the keys. Without the names it could lack a window that waits for a site,
and a client that ignores the field would get a wrong answer.

## What is left

Three simulated tests of lateness are still expected to fail. In each, the workers are full of statements that no order of turns makes fewer.

| test | now | why |
| --- | --- | --- |
| `HeldMatchesTest.soDoThose…` | the first alert comes after 19 s | One worker at 0.84 ms a statement takes three copies of a backlog of 3,000, and then the answers to 3,000 pulls. Charging for one copy only still left no alert within 5 s. |
| `MatchesInAStormTest` | 10.4 s | Each of 20,000 keys is named and looked up. |
| `PendingInAStormTest.coordinatorsThatAreShort…` | no page | The statements alone are more than the cores can apply. |

A key has one span of ends in progress for each rule, so its newest windows still wait behind its oldest. A site's return wakes the keys that wait for any unheard site, and not only its own.

We have not shown that a small storm with five takeovers is on time. On real processes, the release had 5 late alerts in one run on a machine that was nearly idle.
Two builds with the table had 905 and 869, the latest by 42 s, on a machine with more runnable threads than cores. Their faults were drawn out by 23 s, and the whole list went unanswered for up to 78 s.
No answer was wrong. The runs can't be compared, so a regression is not ruled out. An attempt to run both builds side by side was given too little time, and gave no result.
