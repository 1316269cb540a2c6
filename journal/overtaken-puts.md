# Rules that never went live stayed on disk for good

## How it showed
It was found by reading. Each put of a rule left its text, of up to 64 kB, in every coordinator's store, also if a later put overtook it. No limit counted those.

## Cause
The store keeps the text of each version, so that an old alert can be explained. A version that was never live has no alert.

## Fix
Such a version's text is deleted when it is overtaken or deleted, or when its refusal is forgotten (`RuleTable.dropCandidate`). Its number stays used.

## Test
`HeldRulesTest.putsThatAreOvertakenLeaveNoTextOnDisk`.

## Cost
None. Each put still leaves a few dozen bytes, which tell a late catalog from a lost one.
