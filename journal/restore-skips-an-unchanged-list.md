# A restore skipped a list that nobody had changed

Found by a tester (a model).

## How it showed
An entry expired between a backup and a loss. The restore called the list `kept`, so its other entries never expired, and a match was missed. A second loss after a restore did the same.

## Cause
Any later version counted as a user's change, also one that an expiry or an earlier restore had made.

## Fix
From level 12 on, a version that no user has made names the last change by a user that it holds (`ListVersions.editedMs`). Restores compare those instants.

## Cost
Seven more bytes in such a version.

## Test
`LostListTest.anExpiryIsNoChangeThatARestoreMustKeep`.
