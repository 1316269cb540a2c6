# Matches that expired in a stall had no gap

It was found by the review of commit 6c9dd5b.

## How it showed

In the simulator, a match was completed every minute while no alert could be raised for 80 minutes. With two voters down, four of them then had neither an alert nor a `gap`.
With two teammates that were stuck beside a healthy lead, six had neither.

## Cause

- `GapTracker.pay` chose the end of a gap when it first proposed it. While the gap waited for the log, further windows expired, and the debt counted as paid once the old gap was in.
- `GapTracker.settle` runs on the lead, and told the log that a site's events were all judged when only the lead's own shards had judged them. A new owner asks the sites only for the age of what is unsettled, so it saw no reason for a gap.
- A key that a checkpoint lists may belong to settled events. If its windows expired while its shard had no owner, the next one dropped them without a word. We found this one by reading.
- A key whose worker was stuck, and went on only after its windows had expired, was dropped in its first turn. Only windows that had been evaluated once were owed a gap.

## Fix

A gap whose own end has grown too old is made anew before the debt is paid. A site is settled no further than the checkpoints of all 64 shards, and not at all while one of them waits for it.
A new owner owes a gap for the listed keys that have expired.
While a shard has waited for its turn for over half a minute, all sites owe a gap from their oldest recent event, as a site that is away does.

## Test

`GapTrackerTest`. Four of its cases fail without the fix, and the other two show that a healthy cluster still settles and gets no gap. The two simulations pass too, but take too long to keep.

`StuckWorkersTest.aMatchThatExpiresBeforeItsFirstTurnGetsAGap` fails without the last part of the fix. We also simulated ten other kinds of stall, of 18 minutes with events up to 59 minutes late:
dead or paused voters, teams and clusters, lost messages between teammates, and cuts. Each ended in four ways, and left no match without an alert or a gap.

## Cost

The gap for a listed key or a stuck worker names every site, since it is not known which took part. A shard whose checkpoint stays behind keeps all sites unsettled, so a takeover an hour later may log a gap where nothing is lost.
