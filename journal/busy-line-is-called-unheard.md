# Open: a healthy site with a busy line is named as unheard

## How it showed
A site that has more to say than its line carries in a second or two is called unreachable, and alerts name it as `unheard`. Revisions follow.

## Cause
Its reports and its answers to probes share one connection with that bulk, and wait behind it.

## Fix
None has been tried yet.

## Test
`LateAlertsTest.aSiteWhoseLineIsBusyIsNotNamedAsUnheard` is expected to fail.
