# A lateness below a rule's `SETTLE`, and restores of a lateness

## How it showed
A tester (a model) lowered a stream's lateness below the `SETTLE` of a live rule, which the cluster took. Once that rule was deleted, no restore could bring it back, since a put may not wait longer than the lateness.
In another run, a restore without `--overwrite` turned a user's hour back into the backup's two days, and said nothing.

## Cause
A stream's put was not held against the rules. A restore always took the longer lateness, since it could not see when the cluster's had been set.

## Fix
A put that shortens a running rule's lateness to less than its `SETTLE` gets 409. From feature level 16 the log checks that too. A cluster that is in that state already can still add columns.

A stream now shows `lateness_from`. A restore keeps a lateness that was set after the backup's, and says what it does either way. If a rule that it puts needs a longer one, it raises the lateness to that rule's `SETTLE`, and says so.
Taking such a rule as it is would have brought back the state that is now refused.

## Cost
One more request in a restore.

## Tests
`LatenessChangeTest` and `StreamRestoreTest`.
