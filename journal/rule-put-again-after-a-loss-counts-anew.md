# A `FROM NOW` rule that was put again on emptied coordinators counted anew

Found by a tester (a model).

## How it showed
The coordinators started on empty disks while their site was out of reach, and the missing rule was put again. When the site returned, the rule counted from the second put, and missed a match.

## Cause
The later put wins in a recovery, and it had found no predecessor whose instant it could keep.

## Fix
At level 12, the first recovery of an emptied log gives such a version the instant that it would have kept beside the site's rules (`RuleTable`).
Another tester (a model) found the same on an older copy of the log. From level 13 every recovery does so, unless this log has deleted the rule since that instant.

## Cost
None.

## Test
`RulebookTest.aRuleThatIsPutAgainOnAnEmptiedLogGetsItsInstantBack`, and `RestoredRulesTest`.
