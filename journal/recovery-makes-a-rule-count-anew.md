# A returning site made a `FROM NOW` rule count anew

Found by a tester (a model).

## How it showed
After a restore, a rule of 30 days was retuned, which kept its `counts_from`. A site then brought back another, lost rule. The first one's instant moved, and it missed a match.

## Cause
A recovery takes the site's lanes, ends each rule that has changed since, and lets its later versions join again. Those found no predecessor in force, and so counted from their own start.

## Fix
From level 12 on, a version that joins again keeps the selection and the instant of the lane that it had (`RuleTable`). So does one that is still preparing.

## Cost
None.

## Test
`RulebookTest.aRetunedRuleKeepsCountingFromItsInstantWhenASiteBringsBackALostChange`.
