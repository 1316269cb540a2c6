# A console that was opened after a restore listed nothing from before it

## How it showed

An independent tester of the clients found it by reading. The list of alerts began at the restore's `gap`, although the log still held earlier records.

## Cause

The console began to read 200 offsets before the end of the log. Offsets jump ahead at a restore, so that offset lay within the jump.

## Fix

If its first offset was jumped over, the console bisects for the offset at which the jump began, and takes the rest of its 200 records from before that.

## Test

`ConsoleAfterARestoreTest`, in a real browser.

## Cost

When it opens, the console makes one more request, and about 50 more for each jump among the last 200 records.

The list now begins with [a search from the end](searching-alerts.md), which goes back over a jump by itself, and the bisection is gone.
