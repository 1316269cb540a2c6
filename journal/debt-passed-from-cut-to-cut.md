# A debt passed from cut to cut, until it gave a gap

## How it showed

On starved cores, events that came 58 minutes late had [ended in gaps](check-of-0.8.0.md), although no alert took much over three minutes. Nobody had traced that.
A developer (a model) staged ten kinds of repeated faults with such events, each for twelve simulated minutes.

| every 20 to 46 s | matches alerted | gaps |
| --- | --- | --- |
| a cut, of one site or of each in turn (five kinds) | all | 0 |
| a restart of all coordinators (two kinds), or of the active one | all | 0 |
| workers that stand still for 45 s | all | 0 |
| a cut of each site in turn, and a restart of all coordinators with it | all 192 | 6 |

We had expected the workers, since a debt is not dropped while they are behind. We can't prove that the last kind was that run's cause, but the run had returns around cold takeovers too.

## Cause

The log keeps the oldest window that waits for an absent site, its debt. That was dropped only when a checkpoint had passed the site's return, and checkpoints came every 10 s.
A new owner must take a debt that still stands for real, and passes it on to each site that has yet to replay. So the next site to leave got it, and in turn the next. After seven minutes it had expired, though its windows had been decided in the first.
[Two cuts of one site](short-returns-added-up.md) added up for the same reason.

## Fix

An owner writes a checkpoint as soon as a site with a debt has caught up (`Checkpointer.mayEndADebt`). The lead then settles that site in its next round.

| between a site's return and the next cut and takeover | before | after |
| --- | --- | --- |
| 2 or 3 s | a gap | a gap |
| 3.5, 4, 5 or 7 s | a gap | none |
| 10 or 13 s | none | none |

The row of cuts and takeovers leaves no gap with 10, 6 or 4 s of calm between them.

## Cost

One further checkpoint for each return after an absence of over 15 s.

## What is left

An owner that fails within about 3.5 s of the return has told the log nothing. The log could drop the debt as it applies the checkpoint, which would gain one of those seconds. No design gains them all.

## Test

`NeedlessGapTest.aRowOfCutsAndTakeoversDoesNotAgeEventsThatWereLongDecided` and `norDoTheyIfTheOwnerFailsSomeSecondsAfterTheFirst`. The case of 3 s is still expected to fail.
