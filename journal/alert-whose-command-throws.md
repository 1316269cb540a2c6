# An alert whose command threw was lost without a gap

A model's review of the code suspected it. It takes a first bug, so only a test has shown it.

## How it showed

With a listener that throws for one key, every replica skipped that key's alert. Its owner proposed it again for ever, and each time all replicas read their state anew.

## Cause

A command that throws would do so on every replica and at every replay, so it was left without effect. But an alert's write also files it under a case and carries out its action, and a bug in either took the alert along.

## Fix

From level 16 an alert has lesser ways, which are tried in turn: without its case, without its action, and without both. One that has not acted says `list_unavailable`.
If even the bare record throws, the log gets a `gap` of that rule over all windows that the alert stands for, and the match counts as answered. Each failure is logged as an error.

## Test

`FailingCommandTest` has a case for the listener, the action and the gap, and one that level 15 still skips the alert, as 0.8.0 does.

## Cost

None without a bug. With one, each failed way reads the state anew, once for each alert.
