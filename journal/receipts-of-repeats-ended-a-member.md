# Repeats of a batch of bad rows ended a member

A tester (a model) sent 64 repeats of a batch whose 50,000 rows had all been rejected. A member with 248 MB ended in two of three runs.

## Cause

The receipt lists each row with its reason, which took 16 MB for a batch of 400 kB. Each was built whole, on the site's thread, before the limit on unsent answers could apply.

## Fix

The rows stay deflated, and a long receipt is written 16 kB at a time as its connection takes them (`ReceiptBody`, `Reply.InParts`). What it holds meanwhile counts toward that limit.
One with over 100 rows is prepared on the thread for large batches. `Rejections` no longer inflates all its rows to add some.

## Cost and test

A long receipt is written twice, first to learn its length, so that it needs no chunks. Its bytes are the same as before.
`ReceiptBodyTest` bounds what is held, and `RepeatedRowsTest` reads a long receipt through the server.
