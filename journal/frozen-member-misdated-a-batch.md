# A member that had been frozen saved events at wrong times

A reader of the known issues (a model) pointed out that this need not stay. A member whose machine was frozen with all its clocks dated events too early by the whole freeze, until it saw the next beat in its log.

## Fix

Its batch has to pass that log anyway, and its entry says what the member took the time for. From feature level 13, the log turns an entry back that is over 2 s behind its last beat (`SiteState.save`).
By then the member has seen the log and doubts its clock. It answers 503 for every batch that came before the doubt (`SaveQueue.doubtDates`), and the sender's next try is dated rightly.

An entry that was merely held up is written again. A member that has checked its clock, and finds the log still ahead, goes by the log, so a log that is ahead stops no saving.

`WrongWallClocksTest` has the log's refusal, and `SaveQueueTest` the member's answers. It was not tried on a frozen machine.

## Cost

A batch whose entry takes over 2 s to reach the leader's log gets 503, where it might have been saved late.

## What is left

After a freeze of under 2.5 s, events can be dated early by as much. An election holds up an honest entry for nearly as long, and refusing those would fail batches at each change of the leader.
`WrongWallClocksTest` has that as an expected failure.
