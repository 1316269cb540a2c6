# Events were saved at wrong times

It was found by the review of commit 6c9dd5b.

## How it showed

1. A member whose machine had been frozen for 20 s was ready, and dated events 20 s early.
2. One delayed request at a member that had not seen its source was saved with its whole delay.
3. A member that took over 4 s to read what had waited through a pause took the rest of the wait for a step of its senders' clocks.

## Cause

1. The monotonic clock stands still in a frozen machine, and the time was read again only every ten minutes.
2. Each member had estimates of its own, and believed a source's first request.
3. Arrivals were doubted for a fixed time.

## Fix

1. A member that finds its site's log ahead of its clock, or its wall clock stepping ahead, answers 503 and asks the coordinators. If they are silent for a
   second, it goes by the log (`LostTimeDetector`). Coordinators compare their clocks every second, and the later wins, even against the lead.
2. A batch names its sender in the log, so every member knows the last shift of each (`SenderShifts`). That is enough to refuse a late request.
   It is not trusted, or the members could keep an old shift alive among them.
3. The doubt goes on while requests come that were sent during the pause, and then while their delays shrink (`SenderClocks.isInBacklog`).

The property test of `SenderClocks` also failed once, as it did before these changes. A request that was delayed by nearly as much as the next step became the rival,
and later samples were just too high to keep it fresh. Samples within the tolerance now do: 7 failures in 1.5 million aimed cases became none in 15 million.

## Test

`ClusterClockTest` freezes members and coordinators, `ClockCorrectionsTest` has the second member, and `SenderClocksTest` the backlog.

## Cost

Each coordinator pings each other once a second. A wall clock that is set forward costs a member one round trip of 503s, or a second if it is cut off.
A corrected batch is about 13 bytes larger in the log.

## What is left

Coordinators that were all frozen [catch up with the sites](time-that-the-coordinators-lost.md). If the sites were frozen too, cluster time stays behind. The only sign is that all wall clocks step ahead, and the same happens when a time server
goes wrong, which must not move cluster time. No node can tell the two apart, so we left it, with a test in `ClusterClockTest` that is expected to fail.
A frozen member whose wall clock stood still too misdates what it takes before it sees the next beat in its log, which [refuses such batches](frozen-member-misdated-a-batch.md).
