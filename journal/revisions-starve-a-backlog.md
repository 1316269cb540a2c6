# Revisions kept a lagging rule from ever catching up

## How it showed
A rule stayed paused at a site for an hour although nothing was overloaded, and its matches ended in a `gap`. Found by the ordeal, seed 300578000013, in which a shard's turns are tiny.

## Cause
Each revision that waits is looked at in every beat. If a shard had so many that this took the whole beat, it never asked for an idle worker, and only those evaluate a rule that lags.
The rule's keys waited, so the coordinator paused it at the site. But the revisions were waiting for that very rule to catch up.

## Fix
A turn that leaves revisions undone also works on the rules that lag (`ShardProcessor.work`). Keys that are due still come before both.

## Test
`LaggingRuleFaultsTest.revisionsThatWaitForARuleDoNotKeepItFromCatchingUp`.

## Cost
Such a turn can take some milliseconds longer, so revisions come later while a rule lags.
