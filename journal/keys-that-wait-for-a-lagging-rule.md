# Keys that waited for a lagging rule filled a coordinator's memory

It was found by a developer while the fixes after 6c9dd5b were written and reviewed. Which one was not recorded.

## How it showed

One rule lagged while another went on matching, with a budget of 60 KB. After five minutes the coordinator held over one and a half times its budget, and that grew with each new key.

## Cause

A key that is pushed for any rule is evaluated for all rules of its lane. If it may be a hit of one that lags, it stays open and unpacked until that rule's watermark passes it.
Pausing the rule stopped its own pushes, but not those of the others, and it also stopped the watermark that the keys were waiting for.

## Fix

Above 85% of the budget, a key that has nothing open but for rules that lag is [parked](flood-from-a-member.md): it is packed with a note of its undecided ends, and can go to the disk like any idle key.
Parked keys are opened again in turn once the watermark has reached them, or by their next statement. They hold the shard's checkpoint back, and their rule shows as `lagging` until none is left.
A later version of a rule opens the key before it raises an alert, so the versions still take turns.

## Test

`LaggingRuleTest.aCoordinatorStaysWithinItsMemoryWhileAnotherRuleGoesOnMatching` and `theKeysThatWereParkedForItAllGetTheirAlerts`. Both failed before the fix.

## Cost

While memory is short and the rule still lags, a parked key waits for its turn, and a shard may open only one a second. So that rule's alerts no longer come in order, and some come later than its watermark would allow.
A takeover replays from the oldest parked key.
