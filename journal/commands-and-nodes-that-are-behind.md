# Two commands gave up on nodes that were only behind

## How it showed

Independent testers of the clients and of the operator's tasks found both, the first on real processes and the second by reading.

- `insitu alerts --follow` exited with 2 when the coordinators came back on empty disks.
- `insitu send --dir` was refused by a cut-off site after a stream had gained a column, even for a file without that column.

## Cause

An emptied log answers 416 until a site has reported, and the command took that for a mistake. `send` named every column that the coordinators knew.

## Fix

`--follow` waits while the log is empty, and then gets the `gap`. Any other 416 still ends it, since records might otherwise be skipped. `send` leaves out the optional columns that the file lacks.

## Test

`NodesThatAreBehindTest`.

## Cost

None.
