# The ordeal

`insitu ordeal` runs the real cores on a simulated network under random rules, traffic and faults, and
holds the history against every promise. Raft itself is a model there; the real one has its own tests.

The cores gave the reference's alerts the first time that they ran without faults. With faults, 6% of
the first 2,000 seeds broke a promise. No seed has ever shown a wrong probability or a double alert.
Nearly every bug was in deciding who is reachable, which had looked like the easy part.

## Wrong or missing answers

- **A hearing that never ended.** Standing claims leave doubt for all time, and a rule without `QUIET`
  walked it one window at a time. It showed as slow seeds, and then hung a real coordinator.
- **A status from before a takeover.** A new judge said "live" before it had heard from a site that was
  cut off. Pulses now say how fresh they are, and a stale status is a 503.
- **Revisions that never came.** Their work in hand pointed at knowledge that a team drops when it turns
  spare. And a revision that was certain from part of its window concluded that the returning site had
  no events in it.
- **A revision without its last event,** when a second site was away by then.
- **A gap that began too late.** A late event at one site can need another that has been away for long.
  The coordinator that knew this had since failed. What a missing site owes is now in the ledger.
- **Gaps without an outage,** from a standby's old news and from too little slack past the hour.
- **Healthy sites named as unheard,** by a coordinator whose own location had just been cut off and
  healed, by one that resumed from a pause and relayed stale subscriptions, and by a teammate that never
  learned that its gateway's question had been answered.
- **Two cluster times.** If all coordinators restarted while no site was in reach, they founded a new
  one, and sites kept the old for ten minutes.

## Late answers

- A key that waited for a beat was not looked at again while a lazy pull for its future was out.
- A site that could send but not receive never got a new rule, and held that rule up for everyone.
- Trying the direct path again cut off a working detour, and a slow detour was undone by the next probe.
- A site that restarted with a fast wall clock saved events in the future, where they had to wait.
- A standby waited for the silence of a team that had already told it that it was giving up.
- A new lane took over sooner than an event may be dated ahead.

One fix made things far worse before it was mended itself. We let a site start afresh if the team's
contact with the others came late, and for teammates it always came late.

## What is left

Every delay is bounded, but delays add up. A site that falls silent holds verdicts for 0.75 s, a takeover
takes about 1 s at long round trips, and a beat is 0.5 s. When a coordinator fails in the same second as
a site, an alert can pass 2 s. We shortened the grace from 0.9 s and let a new judge inherit who was
overdue, which removed most of these. Going further means calling slow sites unreachable, which trades a
late answer for a wrong one.

The default mode is as it was when it first failed, and still reports these seeds as broken. We added
`--apart`, in which no fault begins within 4 s of another, to tell single faults from coincidences.

That mode has about 30% fewer faults as well. For a while the sample in `OrdealTest` allowed 4 s under
coinciding faults; a reviewer called that a weaker test, rightly, and it holds to 2 s again. Its 30 seeds
happen to include none that fails.

| commit | seeds | broke a promise | only by being late | slowest alert | otherwise |
| --- | --- | --- | --- | --- | --- |
| 10b6097 | 10,000 | 166 | 158 | 2,975 ms | 7 with a wrong `unheard` or status, 1 revision missing |
| 96a4872 | 10,000 new | 236 | 234 | 4,068 ms | 2 with revisions missing |
| 480df78 | the same 10,000 | 200 | 198 | 3,928 ms | the same 2 |
| 96a4872, `--apart` | 2,500 | 3 | 3 | 2,524 ms | none |

Between the first two commits, the grace became longer when several sites fall silent at once, since the fault
is then likely near the coordinator. That ended the wrong answers of that kind, and made more alerts late.
Snapshots now come in smaller parts, and a site keeps to the detour that answered. With the 2 s back in the
test, its seed 12 failed by 10 ms: the longer grace outlived its reason. 480df78 ends it sooner.

## A second look at the late ones

We had put the remaining 2% down to delays that must add up. Printing the faults and messages around each
late alert showed that half of them were bugs.

- **A new judge gave an overdue site a whole new grace.** Other teams pulse only once a second, so just after a
  takeover its contact with them looked stale, and it took itself for the one that had been cut off. This was
  the largest cause, and we had tuned timeouts around it without seeing it.
- **A judge that restarted quickly held the standby back,** since any message counted as its sign of life.
- **A probe restarted a snapshot** whose first part was still crossing a 1 Mbit/s line. The first part is now empty.
- **A team that won the role back waited for reports** that the sites were sending to the loser.

| variant | seeds | late | wrong |
| --- | --- | --- | --- |
| 202b153 | 3,000 | 52 | none |
| the restart and the snapshot mended | the same | 42 | none of this kind |
| and tighter timeouts: a last chance of 300 ms, probation, the longer grace only for many sites | the same | 40 | none of this kind |
| and the new judge's grace mended | the same | 23 | none |
| and less waiting by a standby that is half warm; not kept | the same | 22 | none |
| all mended, with the old timeouts | 5,000 new | 84 | none |
| all mended, with the tighter ones | the same | 53 | 1 `unheard` |
| **46eaa24: and only a gateway may give a site up** | 10,000, those included | **100** | none |
| 46eaa24, `--apart` | 2,500 new | 1 | none |
| **7376167** | 10,000 new, from 800,000 | **98** | none |
| 7376167, `--apart` | 2,500 new, from 900,000 | 1 | none |

The variants were switches in a working tree, and have no commits of their own. The wrong `unheard` came from a
teammate that judged a site by its own timers while its gateway had not even asked. That could also happen whenever
a gateway was overloaded, so the verdict is now the gateway's alone, and travels in pulses.

**So the ordeal still does not pass:** one seed in a hundred has a late alert, the slowest 2,953 ms. In those that we
read, a site and the judge, or two sites, fail within about a second of each other. The sum is then a beat (0.5 s), a grace
(0.75 s), a takeover (0.5 to 0.7 s), a last chance (0.3 s) and a commit. Only a shorter beat and faster pulses would
close that, at a price in bytes on every ordinary day. With faults apart, the first late seed was a cold team
fetching snapshots. The second (902026, 3.7 s) came 2 s after a site's return, and we did not find its cause.

Two of the last 98 were slower, at 4.6 and 6.0 s (803981, 807757). In both, all coordinators had just lost power and come back with
other wall clocks, and one site's beats were seconds apart from the rest. The summary line leaves those out of its
slowest alert, since their windows overlap a fault that excuses a part of the wait.

The next 3,000 seeds had a wrong `unheard` again (600049). A teammate whose lead had died stopped polling, as its log was stale.
When the lead came back, the teammate took that for a pause of its own, believed the dead lead's last pulse, and judged by a
list of lost sites that was 7 s old. It now forgets that pulse (f72b5cc).

One of the 100 is not late. In seed 400330 a window's probability is 1 − 1.000205 × 10⁻¹², under a threshold of 1.
Exact fractions say that it is no hit, as the system did; the reference's doubles round it up. We left the checker alone.

## A third look

At 84d62ba, 54 of 6,000 new seeds were late, most of them by under 0.25 s. We ran those 54 again after each change. That flatters a change,
since it can't show new failures.

| change | still late |
| --- | --- |
| a judge's pause of 0.4 s no longer gives every site a whole new grace (f0c8a2e) | 52 |
| and a cold standby waits 450 ms like a warm one, not 675 (7c450af) | 24 |
| and pulses every 100 ms, with a takeover after 350 (4f03fbb); not kept | 19 |

The last gained little, and leaves less room for a collector's pause. With the others, at 1203061, **68 of 10,000 new seeds are late, and none is
wrong** (`./insitu ordeal --seed 1100000 --seeds 10000`). Half of them are within 0.14 s of the limit. The slowest took 3.0 s, or 5.4 s just after a site
and all coordinators had lost power (1103099). We would next have a standby test the overdue sites while it waits to take over, which should save 0.3 s.

## The two missing revisions

Both followed cuts of 65 minutes. When the unheard site returned, a second site with events in the window was away,
and the revision waited for it until it expired. Now, once such an alert is an hour old, it is revised as of the
second site's last report. That mended seed 209813.

In seed 203087 all coordinators had restarted meanwhile, so nobody had that site's events. The log has a `gap` for it,
which is what the promises ask for, yet the checker demanded a revision. Our first exception to that was too wide, and a
reviewer rightly called it a loosening. It now needs a site whose events the alert counted, a coordinator's failure, and the
gap; [a second reviewer](review-of-the-cores.md#the-changed-tests) holds that no looser than the promises. The checker also
used to take any later fault as an excuse for a missing revision, and no longer does.
[What a new judge must remember](pending-through-takeovers.md) is the other wrong answer of this kind.

## After the new coordinator

The ordeal now also changes streams, adds and removes coordinators, and has costly keys and recoveries of many parts. Its other faults and its limits are as they were.
[liveness.md](liveness.md#what-the-ordeal-found) has the causes that each round found.

| commit | new seeds | with a late alert | with another broken promise |
| --- | --- | --- | --- |
| 1203061, the old coordinator | 10,000 | 68 | none |
| 369742e | 2,400 | 4 | about 24 |
| 5dda582 | 5,600, a few of which never finished | 14 | 2 |
| 9330883, with changes of coordinators | the same number, likewise | 13 | 5 |
| **df013ef** | **20,000** | **34** | **3** |

    ./insitu ordeal --seed 3000000 --seeds 18000
    ./insitu ordeal --seed 1000003000 --seeds 2000

**So the ordeal still does not pass.** Late seeds fell from 0.68% to 0.17%, and the slowest alert took 3.4 s. No seed had a missed, false or double alert. Most late seeds that we read had two faults within a second.
One had a single fault: a gateway subscribed again and again while the site's line was full of answers to its earlier tries. The other three seeds are these, and we [came back to them](wrongly-unheard.md).

- 3001578 names a site without a fault as `unheard`. We did not read it. In others of its kind, the site's answers to probes waited behind its restatements.
- 3006548 had two owners for a moment, and one passed over an event that the other had shown 20 ms before. A revision followed.
- 3016099 lacks a revision, as two sites of the window were away in turn for over an hour. The log has a `gap` that covers it.

We first took the seeds that never finished for slow ones. Thread dumps showed evaluations going to the background without end. By our reading, two costly rules on one key each took the other's
second look for news. Since df013ef those seeds that we ran again finish, and so did all 20,000. Two attempts at a small test of this passed on the old code too, and we did not keep them.

## After the recovery from an empty start

Four seeds had alerts that came 17 to 130 s after their matches. Outages excused most of that, and the check now says by how much an alert was overdue.

| seed | overdue at most | cause | afterwards |
| --- | --- | --- | --- |
| 1009030835 | 1.0 s | The bulk window stayed at its floor. | on time |
| 1009011295 | 1.1 s | A rule with `WAIT FOR ALL SITES` had held back two minutes of a busy key's windows. | on time |
| 1008000500, `--apart` | 14.3 s | The same, with some 1,400 matches of a rule with no key. | 4.1 s |
| 1009070714, `--apart` | 19.6 s | The same, with a linked pattern. | 3.3 s |

**The window.** A scan that was repeated got two answers, and the second was timed from the *next* request. The site's least round trip then seemed to be 5 ms and not 140, so every later answer
seemed to have queued. We had mended the first answer's timing before, and missed the second. The next request now gets a new id, and a new path forgets the least round trip.

**The held windows.** Each turn read all events of the backlog, and had little budget left for alerts. We tried two changes on the last three seeds.

| change | overdue at most, in s |
| --- | --- |
| none | 1.1, 14.3 and 19.6 |
| the backlog is evaluated a part at a time | 1.4, 9.3 and 3.3 |
| a turn that spent most of its budget before its first alert gets a larger one | 0, 2.9 and 19.6 |
| **both** | **0, 4.1 and 3.3** |

What is left of 1008000500 is about 6 ms of counted work for each alert, most of it to choose the evidence. One key has one thread, so 1,400 alerts don't fit into the 5 s. We did not profile what is left of 1009070714.

**The common late seeds.** They are too rare to study in ordinary runs, so we read 17 from a scratch variant with shorter runs and denser faults.

| cause | seeds | change |
| --- | --- | --- |
| Three or more faults or returns within about 1.5 s, each of which took its usual time | 10 | none |
| Slow lookups after all coordinators had lost power | 2 | The window, as above. Both are now on time. |
| A site fell silent just as a returning member took over its gateway, and was spared for 800 ms | 2 | None. That wait [prevents a wrong `unheard`](wrongly-unheard.md). |
| A site answered one scan and lost the next, and was not overdue until its next report | 1, and part of others | The gateway keeps the ids of the unanswered scans. That seed is now 21 ms late, and not 441. |
| Restatements showed that reports were lost, but the gateway waited for a timeout | 1 | It subscribes again at once. With the mended window, that seed is 0.3 s late at most, and not 1.3. |
| A new version of a rule was evaluated late just after it took over | 1 | Probably that of 1011000229, below. We did not trace it, and it passes now. |

**Three errors of the checks.** An engineer who had not written the checks judged the first two, and found the third.

- In 7060929 a site sent two late events of a window after its alert, and was then cut off for 49 minutes, until the window had expired. Promise 5 forbids the revision meanwhile, and the log had the `gap`.
  The check allowed that only for events that the alert had counted. It now also allows those saved before the cut, and still wants the `gap` and a coordinator's failure. It can't see whether an event was really sent.
- In 9022143 clients were still repeating batches when the run ended, and an alert was on its way from the log's leader. The copies must still end at the same offset, and now get up to 200 ms for that.
- In 11500089 (`--apart`) a hit had expired in an outage, with its `gap`. A later hit's alert was within its `QUIET`, and so passed for a late alert of the first. A hit's own alert is still held to its time.

**The count.** At caf0301, 2,135 new seeds from 11,000,000 and 1,011,000,000 had no wrong answer. The 712 of them with `--apart`, from 11,500,000 and 1,011,500,000, had no late alert, apart from the error of the check above.
Four of the other 1,423 were late. That is too few seeds to show a change from the 0.23% before, so **the ordeal still does not pass.**

- 11000246, 11000301 and 1011000179 were late by 13 to 183 ms, after several faults or a flapping site and a new member.
- 1011000229 was late by 0.7 s, and is mended. A rule's new version waited for its old one, in another lane, and looked again only at the next beat, when the old one was busy anew. The old lane now wakes it.

## With rules that lag

In one run of three, and in two long runs of three, some sites are throttled to between a hundredth and a few times their rate of batches, and an operator adds,
replaces and deletes rules that need many events (`LaggingRules`). A version is excused from the 2 s only if a throttle at one of its sites began in its first hour, and only until
20 s after that throttle (`Lags`). The rules that a cluster starts with are never excused. A gap needs a cause, an alert that waits for 10 s must show as lag, and no match may be called clear.

About a third of the first seeds failed. These were the causes, and `LaggingRuleFaultsTest` has a case for each. The last four came from reading the code.

| what went wrong | what we changed |
| --- | --- |
| A site that returned stayed unheard for up to 55 s, for all rules, while it prepared one. | It waits 2 s at most. After that the one rule lags at all sites. |
| A change of filter made an old rule count as new, so that it could lag. | Its age is its version's, and it catches up at a pace that other rules can't lower. |
| A deleted rule was given up as soon as a site returned with a backlog. | It must have been seen to lag for 10 s. |
| A lag went unshown for a moment after an activation or a change of leader. | The next version takes it over, and it is cleared after 5 s. |
| Pulls that waited, and a replaced version's backlog, did not show as lag. | A watermark passes no waiting pull, and all versions count. |
| A match that expired behind another site's watermark got no gap after a takeover, and a short absence got a false one. | All of a lagging rule's sites are settled no further than it. |
| Keys that waited for the hindmost site filled the memory, for which that site was paused for good. | It is not paused while many keys are open. |
| A rule that had moved to another lane waited for a lagging rule of its old one. | Only its own earlier version holds it up. |

We then ran about 600 short seeds and 88 long ones with such rules, from 12,000,000 and from 1,012,000,000, on several builds. None had a false or double alert.
Two were late, by 39 and 566 ms, where two faults came within a second. In 1012001944, windows of a key that is too large expired without a gap while a site was away. It fails without throttles too.
`tools/planted-bugs` has six bugs of lagging rules, and the first 60 seeds catch each.

Three failures were the new checks' own. A rule's gap may end where its filter changed, and a flooding key's wait is no lag of its rule. And after a takeover during a lag,
a site's gap may reach back before the lagging rule began: the new owner knows only how old the unsettled events are. To be exact there, the log would have to say why a site is unsettled.

## What it could not see

The simulator charges nothing for processor time. On real machines a coordinator that was slow to take in
a snapshot found the site overdue, subscribed again, and got the snapshot from the start, for minutes on
end. The independent check found that; see `independent-check.md`.
