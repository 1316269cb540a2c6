# A member that had been frozen saved events at wrong times

A reader of the known issues (a model) pointed out that this need not stay. A member whose machine was frozen with all its clocks dated events too early by the whole freeze, until it saw the next beat in its log.

## Fix

Its batch has to pass that log anyway, and its entry says what the member took the time for. From feature level 13, the log turns an entry back that is over 2 s behind its last beat (`SiteState.save`).
By then the member has seen the log and doubts its clock. It answers 503 for every batch that came before the doubt (`SaveQueue.doubtDates`), and the sender's next try is dated rightly.

An entry that was merely held up is written again. A member that has checked its clock, and finds the log still ahead, goes by the log, so a log that is ahead stops no saving.

`WrongWallClocksTest` has the log's refusal, and `SaveQueueTest` the member's answers. It was not tried on a frozen machine.

## Shorter freezes

The limit of 2 s was meant to spare the entries that an election holds up. That was needless, since such an entry is only written again. From feature level 15 the limit is the clocks' tolerance of 250 ms.
Beats are half a second apart, so every freeze of over 0.75 s is now caught, where it took 2.5 s.

## Cost

An entry that a beat overtakes by over 250 ms is written twice. Its batch gets 503 if it is 1.5 s old by then. We did not time that under load.

## What is left

After a freeze of under 0.75 s, events can be dated early by as much, until the next beat. `WrongWallClocksTest` has that as an expected failure.

| option | why it was not built |
| --- | --- |
| The leader holds each forwarded entry against its own clock | Members' clocks may differ by half a second, so it would catch little more. |
| A member asks a second one for the time before each entry | It is exact, but each acknowledgement would wait for a further round trip, and for a peer's core thread. |
| Keep a source's last shift for a second when its sample falls by under 0.75 s | A source that sends seldom looks the same after a delayed first request, or after a small step of its clock. Its times would then be wrong where they are promised to be right. |
| Answer that source 503, and ask a coordinator for the time | It is sound, but every source whose first request was slow would be refused at each member in turn. It does nothing for events without a time. |
