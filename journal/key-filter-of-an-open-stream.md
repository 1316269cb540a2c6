# An open stream of one key skipped the alerts of a later rule

## How it showed

An independent tester of the clients found it on real processes. A reader followed the alerts of `key=12.5`. A rule with a decimal key was then put, and raised an alert for 12.50. The stream passed over it.

## Cause

The spellings of the key were worked out once, from the rules that were held when the request came. A long poll did the same.

## Fix

They are worked out again after each read, and at least once a second while a reader waits. If they have changed, the read is repeated from the same offset.

## Test

`KeySpellingTest.aStreamOfOneKeyGetsTheAlertsOfALaterRule…`.

## Cost

A reader who waits for one key costs one read a second.

## What is left

Other spellings than an alert's own are understood only while its rule's version is held, which ends 67 minutes after it is replaced or deleted.
