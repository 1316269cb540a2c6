# Profiling takeovers on real machines

## The problem

[Recovery from an empty start](recovery-from-empty.md#on-real-machines) kept the 2 s in the simulator, but not on real machines. Five kills of the active location
made 273 of 674 alerts late, by up to 14.6 s, and nobody knew why the coordinators' cores were full.

We kept a mixed storm running at 50 sites and 3.75 million phones, and killed the active location every 30 s while we swapped builds. Lines had 1 Mbit/s, round trips were 60, 90 and 120 ms,
and each location had two coordinators of four cores. A site's three members shared one machine. We read each thread's processor time every second, took Flight Recorder profiles, and
had throwaway lines log every round of lookups and every step of each slow alert.

The rehearsals' delays are from a window's end to `raised_at`, and each is one takeover. The machines differed in speed by up to a factor of two, and the storm aged meanwhile, so these figures only show the direction.

## Our wrong guesses

- **The hot number.** It rests once it is alerted, so it was in no takeover's way. What filled the first lookups were ordinary *busy callers* in the storm, with 200 to 700 pushed events each.
  They are mentioned in every beat, so a new owner always asks for them first. By the sizes of the answers, they were about half of all statements.
- **A needless hand-back.** The active location never moves back by itself. Only shards did, to a teammate that had just started.
- **The sites' lines.** In the first burst they were full for only about 300 ms. The link between the two teammates was as slow.
- **That smaller rounds would help by themselves.** The first try was worse. Rounds that waited behind each other timed out, and were asked and answered twice.

## The compiler

In the first ten seconds of a takeover, our own threads took about one core and the optimizing compiler 1.8. Code that waits for it runs with profiling counters, and is several times slower.

| Java options | the compiler's cores in seconds 3 to 12 | the slowest alert of each takeover, in ms |
| --- | --- | --- |
| the defaults | 0.6 to 1.8 | 2,603, 3,911, 2,343, 2,774 |
| only the quick compiler | none | 2,130, 1,948, 2,158, 2,027, 2,206, 2,465 |
| less inlining | 0.1 to 0.4 | 2,154, 2,359, 2,082 |
| less inlining, and the compiler at a low priority | 0.2 to 0.5 | 2,048, 2,190, 2,111 |

We chose less inlining. The quick compiler alone would cap a coordinator's capacity for good, and a priority needs rights that a node should not have. We have not measured what less inlining costs at full load.
The warm-up now also rules out near matches, which is most of a storm's work. A coordinator that had just started took its shards back at once, and alerts then took up to 1.8 s. It now waits until it is warm.

## The first second

With the compiler tamed, a slow alert still spent 420 ms on detection, 220 ms on the recent mentions, 560 ms on its lookup, up to 500 ms in its shard's queue, and then a pull and a commit.

| what we saw | the change |
| --- | --- |
| About 4,000 keys were looked up in one round, and none was evaluated until the last had come. | A burst is cut into rounds of 384, which overlap. A round is not repeated while earlier ones are answered. |
| At both owners, the *other* gateway's sites answered 200 ms later. One thread at each end coded both directions of their link. | The two directions are coded side by side. |
| Those sites' recent mentions took a second round trip, since the teammate dropped the request just before it learned of its role. | It keeps such requests. |
| Mentions of up to 1.5 s were asked for, although the oldest were decided or late anyway. A site read all its keys to find them. | It is 1.2 s, and a site passes over the buckets that have none. |
| Busy callers were restated for two windows. | They get one. A key that was pulled just before then needs a fetch, which costs it a round trip. |
| A pull's answer waited behind the whole burst again. | Keys with an urgent pull have a queue of their own. |
| Recent mentions waited up to 100 ms for a new beat's reports. | They don't, nor do urgent lookups. We first let nothing wait while a shard was loading, and `LoadedTakeoverTest` then had a late alert. |

We thought of sending statements between teammates uncompressed, and of ordering lookups by their deadlines. Both need a new format, and we put each at about 100 ms. We built neither.

## Lost sites

This was the cause of the 14.6 s, as far as we could play it again. Machines were taken from us during the rehearsals, which helped.

1. Keys that only waited for a lost site overflowed the checkpoint's list, and so held its beat back for as long as the site was away. Each new owner replayed further back than the last: 272, 332 and 392 beats.
   That was 200,000 lookups, and every urgent lookup reopened minutes of windows too. Such keys are now owed a replay when a site returns, and the checkpoint stayed within 11 beats.
2. Each new owner looked up every key with a logged event of a lost site *as urgent*, which was 27,000 keys for five sites. They are now bulk work.
3. Each of the 32 shards first went through all logged events, which was a quarter of the shards' time in one profile and delayed the first lookups by 300 ms. That is now done in idle turns.

## Two checked runs

Both played [the run that had collapsed](recovery-from-empty.md#the-run-that-had-collapsed), with seed 40517, victims down for 10 s, and the throwaway log lines still in. **Neither kept the 2 s, and neither ran with all its sites,**
because machines were taken from us in each. So `field check` now goes on without a lost machine. It leaves out every key with a call at a lost site, which was 20 to 30% of the events.
**On the other keys, no alert was missed or false in either run.** The delays are from the acknowledgement until a coordinator served the alert.

The first run had the original times, and every change but the last one above. The second had all, and its calm start was 600 s shorter, which left time for other round trips.

| what happened | first run: the slowest alert, with five sites lost | second run: sites lost | the slowest alert | late alerts |
| --- | --- | --- | --- | --- |
| a site's leader is killed | 856 ms | 3 | 802 ms | 0 |
| a coordinator is killed | 1,693 ms | 3 to 5 | 1,379 ms | 0 |
| its location is killed | 1,913 ms | 5 | under 2 s | 0 |
| three sites vanish at once, 100 s after that takeover | | 8 | **6,200 ms** | 10 |
| five kills of the active location, 30 s apart | 2,787 ms | 8 | 2,614 ms | 8 of 434 |
| three more, at round trips of 80 ms | | 8 | 2,292 ms | 3 of 417 |
| three more, at 150 ms | | 8 | 2,863 ms | 7 of 470 |
| six pauses and three kills of all kinds of node, at 80 ms | | 8 | 2,259 ms, when the log's leader was killed | 1 of 550 |

The second run broke no other promise. The first had 26 late alerts in all, and named healthy sites as unreachable for three minutes before its first fault. We had run `field report` just then,
which filled each site's line in turn. Lines in the second run were left alone.

In the ordeal, none of 1,000 new seeds with their faults kept apart broke a promise. Of 1,500 with any faults, five were only late. Seed 1007700932 missed alerts of an edited rule. The cause lay elsewhere. A site returned that had missed both a new version of the rule and its deletion. It opened that version
a window behind, and had caught up a third of a second later. But the lead judged a lag by the age of its watermark, and gave the deleted rule up at once, with a gap. A deleted rule must now lag for
ten seconds on end before that happens, which `LaggingRuleFaultsTest` checks.

A review of the shorter checkpoints found a match that could expire with no gap. It waited for one site, a new owner did not reopen it, and the only site that had mentioned it was lost before the first returned.
The first site's debt was then dropped, although the replay was unfinished. It now passes to the sites that have yet to replay (`UnlistedPendingTest`). Such a window is still not listed as pending.

## What is left

- A run in which no machine is lost. We don't know whether it would keep the 2 s. Lost sites add work to each evaluation, but they also take away alerts and answers.
- In the last takeovers the slowest sites still took 400 to 500 ms to answer the first lookups, and most of those were the other gateway's. The shards' queues then reached 600 ms.
- A commit takes 90 ms if the log's leader is near, and 300 ms if it is not. Nothing moves the leader to the active location.
- The 6.2 s after three sites vanished at once is unexplained.
- The `BulkWindow` takes the queue that each beat's urgent lookups make for its own, and stays near its floor. After all coordinators had been down for three minutes in the storm, three owners in a row did not finish the replay in their 30 s,
  and alerts that depended on it came over a minute late. When we also restarted every site's members, sites came and went, each return restarted the lookups, and the backlog was still there after two minutes.
- The simulator does not model the compiler. Before these changes it already had 17 late alerts of 8,842 for five kills at 50 sites with a hot number, and we have not run that again.
