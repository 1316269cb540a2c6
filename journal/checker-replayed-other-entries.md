# The checker numbered a rule's version differently

## How it showed

In [one mixed run](ordeal-mixes-features.md), `CommittedRules` gave a version the number 17 and the cluster gave it 2, so its alert was called false. The seed was not kept.

## Cause

The checker replayed the log with each command as an entry of its own. But the log tells one loss from the next by its entries' indexes, and an alert's premise lies in the command before it.
A developer (a model) staged two restores, after which the cluster gave a version the number 7 and the checker 2. That is the other way round, so we have not proved that it was that run's cause.

## Fix

It replays the entries as they are, and sees from the appended records which alerts were published. The special case for fences is gone. It excuses nothing new.

## Test

`CommittedRulesTest.aVersionGetsTheClustersNumberAfterTwoRestores`.
