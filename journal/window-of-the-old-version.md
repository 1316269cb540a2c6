# A pending window outlived the version that had listed it

## How it showed
An independent tester found it on real processes. During a cut, a window that ended 22 s ahead was listed with 0.98. The rule was then edited so that it read none of those events, and was live before that end.
`/v1/pending` went on listing the window with 0.98 until the site returned, while the key's status said 0.

## Cause
A listed window named its rule but not the version. The old version no longer looked at ends beyond its own, and the new one had no reason to look at the key.

## Fix
The log keeps a hash of the version's text with each window. One that another text has listed is not served, and is replaced or removed when its key is next listed.

## Test
`PendingListTest.aWindowThatLiesAheadIsListedOnlyByTheVersionThatWillAnswerForIt`.

## Cost
Five bytes for each listed window in the log, as part of data format 8 and link format 16.
