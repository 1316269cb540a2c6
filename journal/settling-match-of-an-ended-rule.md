# A settling match of an ended rule got no alert and no gap

A tester (a model) deleted a rule with `SETTLE 1 HOUR` while a match settled, and cut its site off from minute 57 to 72.

## Causes

A site's debt begins at the first event that the owner holds or that was reported lately. The ended rule's events had been evicted, and had been reported an hour before. So the debt was too young for a gap.

The new test found a second way. If a shard stalls until the log drops the version, `DueWindows` forgot its windows without a word.

## Fix

A key remembers the ends that have fallen due, and its debt begins there. Windows that still wait when their version is dropped owe a gap at the rule's sites (`DeletedRuleGaps`). An open key grows by one field.

## Test

`SettlingMatchExpiresTest` has six faults. The cut and the stall fail without the fix, for a deleted and for a replaced rule.
