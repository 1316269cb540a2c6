# Changing a lateness during cuts of hours, in the ordeal

## The problem
No seed had shown that [a site which misses a raise](missed-raise-of-a-lateness.md) gives false alerts. That takes a cut of over two hours with a change near its start.
The late seeds drew neither on purpose, and each took about ten minutes.

## Where the time went
In a profile of seed 4000000000005, 70% was the coordinators' polls, and most of that the beat's work for each of 64 shards in two teams. No method stood out, and nearly all of it is done whether or not an event has come.

| option | why not, or why |
| --- | --- |
| Skip the idle beats | The shards would need a second path that no real node takes. |
| Cut the hour to a few minutes | It tests another build, and the spare minutes around the hour are where the bugs were. |
| **All machines stand still for most of the run, while their clocks go on** | Chosen. It is what a real cluster meets if its machines are paused. |

## What the seeds from 5000000000000 do
Machines work in spells of 30 s to 2.5 minutes, 5 to 50 minutes apart (`Standstills`). Faults begin only in a spell. One or two sites are cut off for up to three quarters of the run, and a lateness changes within 20 s of each such cut, and up to three times more.

Thirty seeds of three to eight hours took 83 s of processor time each, on a crowded machine.

The price is that each standstill is an outage to the checker. So these seeds find false alerts, misses without a gap and repeats that are saved. They say little about deadlines or needless gaps, which `ChangedLatenessTest` has.

## The checker
It had known neither outcome of a missed raise:

- A rule may have a gap at one site, if a raise can have reached that site over an hour late. The gap must lie between the raise and an hour before the site can have heard of it, give or take the rule's window.
- A site may refuse a row as too old if the lateness that it knew before had let that row expire.

## What they found
On the code of 0.8.0, seed 5000000000027 gives false alerts. On three builds since the fix, 85 seeds gave no false alert, no miss without a gap and no repeat that was saved. Thirteen had late alerts, which we did not trace.

The last three have since been [traced](five-open-seeds.md), and the checker has been [narrowed](narrowing-the-checkers.md).

| seed | what showed |
| --- | --- |
| 5000000000005, 037, 109 | Alerts named a healthy site. The fix itself had caused that, and they pass now. |
| 5000000000151 | Open. After a lowering and then a missed raise, the rules' gaps begin about an hour before the first change. A coordinator does not know when the site said what it lacks, and takes the earliest instant. |
| 5000000000112 | The checker refuses a gap that was due. It begins at the instant 0, which stands for the beginning of time and so is not dated back. Only a simulation comes near that instant. |
| 5000000000131 | The checker's reference needs over 2.5 GB of heap, so it has no verdict. |
