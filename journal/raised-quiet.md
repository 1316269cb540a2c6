# Raising QUIET alerted a key twice

It was found by the review of commit 6c9dd5b.

## How it showed

A key had an alert under `QUIET 10 MINUTES`. 82 minutes later the rule was replaced by one with `QUIET 1 DAY`, and the key's next hit was alerted, although
`QUIET` carries across versions.

## Cause

The index of alerted ends forgot an end once the longest `QUIET` that the rule had had so far was over. A later version can reach further back.

## Fix

Each key's latest end stays for a year, which is the longest `QUIET` that a rule may have. Earlier ends go as before: a new version answers only for windows
that end long after them, and the latest end is nearer to those.

## Test

`LongerQuietTest`, and `RetentionTest.endsAreForgottenInTheEndAndAVeryLateDuplicateIsStillRefused`, which now expects the latest end to stay for a year.

## Cost

One row for each key and rule that had an alert in the last year. Retention does not count or remove these rows.
