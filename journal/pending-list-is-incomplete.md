# Open: the list of pending windows leaves some out

## How it showed
Just after a takeover `/v1/pending` can list none of 300, and it lists only about 3,000 of 5,000 from then on.
After a takeover in a storm it can answer only 503 until the site returns. The matches are still alerted when it does.

## Cause
A held window is never pulled, and only ends with a pushed event are listed. A checkpoint names only about a kilobyte of each shard's open keys, and a new owner answers before it has reopened the others.

## Fix
None has been tried yet. The plan is to pull held windows, and to log a row for each pending key.

## Test
`SentEventsAreForgottenTest.aHeldMatchIsListed`, and the tests there and in `KnownEventsAndLongWindowsTest` that are expected to fail because a new owner does not reopen every key. The 503 has been seen only on real processes, and has no test.
