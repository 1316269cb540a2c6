# The last second of a promotion

## The problem
With a [hot standby](hot-standby.md), a location's loss in a storm still made 3 to 15 of 1,400 alerts late, by up to 1 s. The death of the active lead made 125 late, and shards loaded for 14.5 s. We suspected the log's election.

## The budget
The worst alert is completed just after a beat, and its owner dies just before it would have been committed. `R` is a round trip. All times are in ms.

| phase | the least | at R = 80 | at R = 150 | measured before, R = 80 | after, R = 80 | after, R = 150 |
| --- | --- | --- | --- | --- | --- | --- |
| from the slowest matches to the fault | 500 + 2.5R | 700 | 875 | 250 to 410 | 970 to 1,040 | 400 to 970 |
| from the fault to the promotion | a timeout + R/2 | | | 663, 797, 742 | 268, 311 | 247 to 365 |
| from there to the log's first commit | 2R | 160 | 300 | 310, after an earlier election | 330 | 400 to 700 |
| from there to the last site's report, beside the election | R | 80 | 150 | 370 to 620 | 410 to 630 | 290 to 920 |
| a round of pulls | R | 80 | 150 | about 300, twice | 190 | 180 to 550 |
| a commit | R | 80 | 150 | 100 to 300 | 120 to 280 | 170 to 1,100 |

So the round trips alone leave about 1,000 ms for the timeout and all processor time at 80 ms, and 600 at 150 ms.
We measured by printing each change of view and of the log's role, each site's reports, and every statement and request of the planted keys, on 32 idle cores with 10 million phones in a storm.
Three faults in one run saved most of the time, since the history takes four minutes.

## What the trace showed
- **Slack was the rule, not the exception.** A collection of 150 to 200 ms earns 200 to 400 ms for up to a minute, and some member of the team nearly always had it. That was over a third of the detection.
- **The survivors began a cold load** 110 ms before they heard of the promotion, and their scans reached all sites ahead of its subscriptions.
- **A fresh subscription was overdue from its first instant.** So three locations probed all 400 sites, and gave up those that took 250 ms. A site that is given up just after a promotion must restate all its keys.
  On 16 cores that hit ten sites, and shards loaded for 3.7 s. We take it for the cause of the 14.5 s, but did not see that run again.
- **Being behind made more work.** Answers queued behind the missed reports for 450 to 600 ms, so each pull was repeated after 400. In one run 265 healthy sites were also subscribed to anew, by all paths.
- **A light match took two rounds of pulls,** and the second brought no event. The site now says in its first answer that it has no more.
- **The log's leader was whichever voter had the first name.** Outside the active team, each entry crosses three times instead of twice, and a commit takes 2R.

## Decisions
| option | outcome |
| --- | --- |
| Shorten the session timeout for all. | No. A needless *cold* takeover costs 20 s and more. |
| **Shorten it, and ignore the slack of single stalls, only while a standby is warm.** | 660 to 800 ms became 250 to 370. A needless promotion leaves both teams warm. |
| The same for a team of one | Built first. Two tests of `StallTest` failed, as a lone member's stall can't be told from its location's loss. It keeps its old times. |
| Take a closed connection for a death. | Not built. It does nothing for a pause or a lost location, which must fit too. |
| Keep the log's leader in the standby, where it outlives the active team. | No. It would cost half as many bytes again and R on every alert, to save an election that runs beside the subscriptions anyway. |
| **Keep it in the active team, and let the promoted lead stand at once.** | It stands 40 to 120 ms after the promotion. With a poll of the others first, that took 190 at R = 150. |
| **Guess the answer to a new leader's first probe.** | The library spends R on asking where a follower's log ends. It counts only answers with entries toward a commit, and a wrong guess is refused like any other append. |

A whole team's silence can have the shortest timeout, because the next member speaks up after 125 ms, and so no single stall explains it. The third location votes after 175 ms, so that its vote is in by then.
An heir whose log is shorter loses its election. That happened once, in an overloaded run, and the third location led 650 ms later.

The leader could have only 8 messages in flight, and three members append about that many entries in 150 ms. It may now have 32 of a quarter of the size. In the one run since, the slowest commits took 460 ms, against 540 to 1,150 before.
The first page of the pending list waits 300 ms for keys that are due, and no longer 500. A promoted gateway starts from the beats that the feed has shown, so a client need not wait for all sites before it may ask.

## Results
Each row is one run of `rig --lose 2=s7 --matches 20` on 32 idle cores, and gives the slowest alert around each fault, in ms. Other work on pulls and processor time came in between the rows, so only the phases above are each change's own.

| | R | the location dies | it is paused | a member dies or is paused |
| --- | --- | --- | --- | --- |
| 6eafa785 | 80 | 3,253, with 4 shards cold | 1,931 | 2,407 |
| + early promotion and election, no early load, no probes | 150 | 2,399 | 3,875 | 2,404 |
| + no repeated pulls, no poll, the guessed probe | 150 | 2,286 | see below | see below |
| + the rig's restarts kept off the sites' cores | 80 | **1,617** | 8,103 | **1,655** |
| + one round of pulls, a prompt vote, no early detours | 150 | 2,090 | **1,767** | 2,250 |
| + 32 messages in flight | 150 | **1,566** | | **1,990** |

In the third row, three coordinators that started again took the sites' cores. The sites lagged by 3.5 s, and the standby was overloaded at one fault and cold at the next.
The 8,103 ms were a real fault. The third location was still starting and had 2.8 s of slack, by which it put off its vote. A voter's own slack no longer counts there.
The last run ended with a pause of the standby's lead while a location was still down. That leaves the log no majority, and no alert came.

In turns on the same cores, `--kill 25=active-location --down 100 --seconds 32` with seeds 7310 to 7312 gave these. The old code ran only twice. The new has that day's work on pulls, bytes and processor time too.

| | 6eafa785 | d05a677b |
| --- | --- | --- |
| late, of 640 | 14, 15 | 0, 0, 0 |
| slowest alert, ms | 2,581, 3,172 | 1,307, 1,501, 1,533 |
| the pending list took over 1 s | in both | in none |
| median alert, ms | 827, 796 | 644, 655, 632 |
| busy cores before the kill, of the active team and the standby | 4.4 and 2.9, 4.9 and 2.7 | 2.1 and 1.4, 2.0 and 1.3, 1.9 and 1.2 |
| bytes per 1,000 events then, on the lines and between locations | 602 and 543, 726 and 544 | 310 and 332, 314 and 329, 304 and 321 |

These ran once each on 1446d084, with seeds 7320 to 7325. None had a wrong alert, a healthy site named or a batch refused. In steady state the active team took 2.0 to 2.6 cores and the standby 1.4 to 1.7, with 630 to 675 bytes per 1,000 events.

| faults | late | slowest alert, ms | the pending list | the next standby was warm after, s |
| --- | --- | --- | --- | --- |
| the location dies, at R = 150, in three runs that end 8 s later | 0, 0, 0 of 560 | 1,472, 1,892, 1,811 | within 1 s | |
| it dies three times, 90 s apart, with `--down 20` | 0 of 4,160 | 1,668 | within 1 s | 15.5 and 16.3; the run ended before the third |
| `active-first`, `active-last` and `standby` die in turn | 0 of 1,900 | 1,972 | **over 1 s** at the last | 9.0, 9.5, 13.0 |
| the same are paused | **1** of 1,900 | **2,039** | within 1 s | 8.8, 9.0, 13.0 |

The standby's lead died 5 s after it had become warm, and so had probably yet to hand the log over. An election without a promotion gets no doubt, and keeps its slack.
The late alert came at the first pause. The rig's sites lagged by 574 ms then, and restated about 300,000 statements, which they did after no kill. We do not know who asked for those.

## Wrong guesses
- **A handover of the log is harmless.** At the full size one came 2 s after a voter had returned from 24 s away. Only a leader puts off its snapshots for such a voter, so the successor had trimmed what it lacked.
  It was sent the whole store, which had not arrived after 150 s, and the next loss left no majority. We read that from the logs and the bytes, and did not repeat it. A leader now stays while it keeps entries for anyone.
- **The election.** It was never the longest path until the promotion had become quick.
- **The copy.** It begins after the late alerts. But an empty standby was fed from the first moment, and now is not.
- Our first trace went to the nodes' logs, which mask long numbers. That lost two runs.

## What stands in the way
- **The promoted team has twice the work, on code that it has not run.** It reads the second of reports that the feed had yet to bring, and its gateway and its part as the log's leader are cold.
  The last site's report comes 140 to 770 ms later than the round trip allows, and collections of 50 to 120 ms follow each other. In the run with 2,250 ms, commits took 1.1 s while the followers mostly answered within 300 ms; we did not find where they waited.
- **The pending list,** if it is asked for within about 300 ms of the fault, waits for the promotion, its keys and a commit. It took 1.8 and 4.4 s at R = 150. Asked later, it took under 1 s in the last three runs, but for the one with the late vote.
- **Two faults.** When a site's leader and a lone active coordinator fail half a second apart at R = 150, 15 alerts took up to 2.4 s, before the second round of pulls was gone.
- **A standby's member that comes, goes or stands still for 0.6 s** made the standby cold until its shards were copied. [That has since been mended](staying-warm.md).
- What only hurries a cold load is still there, since a second failure during a copy needs it.
