# Starved sites, and the "headers" that kept them so

## The problem
A rig whose sites were short of processor time [collapsed](frontiers.md#a-late-site-still-sent-everything-nine-times), with most of its bytes in "headers".
We suspected links that reconnect, or datagrams that are sent again. The logs showed no lost link during the collapse.

## First loop: probes and tries
The headers were those of probes, subscriptions and their answers: a few bytes each, in a TCP segment that costs about 126. By their payloads, 250 sites had some 3,000 a second, beside 500 reports.
In a starved process the links' threads then took 0.5 cores, and left the sites' own 0.1. The "headers" between the locations seem to be relayed reports, whose payload is booked to the lines.

`SharedLateness` should have prevented this, but it forgot everything after 400 ms of silence. Starved sites send in bursts, so all were overdue between two.

| option | outcome |
| --- | --- |
| A budget of tries for each gateway | Sites that are cut off would use up the tries of the others. Not built. |
| Remember the lateness that most sites have had twice | It ended the loop. But a site that was cut just after a busy start was not yet named 3 s later. |
| **That, only while a quarter of the sites are behind** | Kept. While most sites are given up, tries also come a second less often. |

We ran `benchmarks/starved-sites 10 30 --seconds 55 --lose 2=s7 --seed 77` on eight cores, with the two versions in turn. The new one has the mending of both loops.

| version | bytes per 1,000 events | most claims a second after the overload | on time again after | slowest alert | sites named |
| --- | --- | --- | --- | --- | --- |
| f9d0f653, on a disturbed host | 4,639 | 225,000 | 15 s | 33 s | 399 |
| f9d0f653 | 4,699 | 285,000 | 10 s | 26 s | 399 |
| f9d0f653 | 4,338 | 253,000 | 10 s | 26 s | 398 |
| 4bba2783 | 1,727 | 63,000 | 5 s | 22 s | 297 |
| 4bba2783 | 1,938 | 55,000 | 5 s | 21 s | 48 |
| 4bba2783, on a disturbed host | 9,693 | 114,000 | not within the 25 s that were left | never came | 109, and 396 unheard |

In the disturbed runs the virtual cores waited 82 and 66 s for their host, and in the others 0.2 s. The last was behind before the sites were starved.
Three of the four calm runs also had an alert of 2.2 to 3.0 s just after the cut at second 2. The slowest was the new version's, and the longer wait may be why.

## Second loop: datagrams that were only unread
After a few seconds of overload at the coordinators, bytes and processor time stayed high. An event loop read every connection in each turn, but only 16 datagrams.
So a busy node would take the others for lost, and their links keep to TCP for a minute. It now reads up to 1,024, and reads once more before it asks for one.

With `--halve` in a storm, 15 to 35 s after the cores returned, 1,000 events took 1,730 to 1,872 bytes before this change, and 1,075 to 1,127 with it.
That is one run each, and we did not count the losses. The coordinators' processor time hardly changed.

## Analysts
Their questions and answers now go as datagrams, and the few sites that have more of a key are asked again without waiting for a round of all sites.
Riding on the reports was the alternative. It would move the work to the sites' leaders, and add up to a beat to each answer. Not built.

We ran `benchmarks/analysts load DIR 25 20 10 benchmarks/mistyped-rule.sql` beside the runs above, on rigs of 400 sites and six cores. All the changes on this page count together.

| version | alerts were late for | slowest | median investigation |
| --- | --- | --- | --- |
| f9d0f653 | 25 s, 20 s | 21 s, 15 s | 2,027 ms, 2,012 ms |
| 4bba2783 | 20 s, 10 s | 14 s, 7 s | 2,013 ms, 577 ms |

On the disturbed host, either version had collapsed before the load began. On eight cores no alert was late under this load, with either version, in one run each.

## Thirty minutes of a storm
The first run, of 0.4.0, broke promises twice after second 1,480. Each time the rig lagged by over a second, and its own processor time had doubled.
The second had 8 GB for the sites' heap in place of 3, and the first loop mended, and [kept them all](../docs/lab.md#the-rig). We take the heap for the cause, but did not log the first run's collections.

## A stalled disk, and what a standby kept
- The alert log's leader gave way after 500 ms without its disk, although the two other disks commit its entries. It now does so only if an entry waits as long too, or after 5 s.
  A longer limit for all would have made alerts late whenever one does wait. A follower can't apply what it has not written, so it keeps the short limit.
- The 312 MB of `SentIndex` need no leak to explain them. An unused chunk goes at the log's third settling, after two to three minutes, and the heap was read after 95 s. We found that by reading.
- The old snapshot was a leak. SOFAJRaft 1.4.1 never closes the reader of a snapshot that it has installed, and deletes none that is open. `StateMachineBridge` now closes it.

## What is left
A site whose links' thread gets no time for 250 ms looks cut off, so the first seconds of an overload still name sites, and bring a burst of tries.

One late site still holds up all alerts. If all its work is late, an alert can only wait or name it. If only its line is full, it [previews its reports](previews.md).
