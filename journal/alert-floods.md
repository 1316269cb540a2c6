# One rule's flood of alerts

## The problem

When 120,000 phones matched one rule at once, other rules' alerts were over 20 s late. Part of that was the way into the log. Every alert was
appended as soon as it was raised, so another rule's alert queued behind all of them. Then, after 700 ms, whatever had not been
applied was taken for lost and raised again, which made the queue longer still. Evidence was limited to eight events, but not in bytes.

## What was built

A log is first in, first out, so fairness has to come before it. The `AlertProposer` keeps a queue for each rule, and lets only a window of 1 MB be in flight,
shared among the coordinators that evaluate. Any rule may fill the window, but a rule with less than an equal share in flight may always send. A rule whose
queue is full is not evaluated further until there is room, so the flood waits as open keys and not as alerts.

There is no timeout. A proposal is over when this coordinator has applied its entry, or when the log says that the append failed. The proposer recognizes its entry by its
bytes, so an alert costs no more between coordinators than before.

Evidence is at most 4 KB, [unless its events are large](large-events-in-evidence.md). Readers have threads of their own. A read is first tried with very little effort, and moves to a second pool only if it needs more.

## Measured

Three coordinators ran as processes with round trips of 150 ms, on a busy machine. A feeder in one of them proposed the flood, and five alerts a second of another rule. The
times are from the proposal until a filtered long poll at another coordinator returned, so they leave out evaluation. Each figure is from one run. The column without a window is the same code
with `windowBytes` set to the largest integer.

| | no window | 1 MB |
| --- | --- | --- |
| 240,000 alerts at once: the other rule's slowest | 3,986 ms | 511 ms |
| the flood itself, alerts a second | 38,700 | 23,700 |
| 30,000 alerts of 3 KB at once: the other rule's slowest | 2,986 ms | 432 ms |
| the flood itself, alerts a second | half refused by the log | 1,030 |
| a steady 5,000 a second of about 500 bytes: the slowest of all | 470 ms | 487 ms |

So the window costs a flood a third of its speed, and a flood of the largest alerts drains at only 1,000 a second. Those alerts are late, and no others.

Our first version gave each rule a fixed share of the window. One alert of a quiet rule was nearly always in flight, which halved the busy rule's share. The steady load then reached only 3,500 a second.

With 300 clients paging through old records at one coordinator, the other rule's slowest alert there took 300 ms.

## What it does not do

Alerts of the flooding rule wait in one queue, whatever their keys. With several coordinators evaluating, each has only its part of the window, even if the flood is all at one of them.
