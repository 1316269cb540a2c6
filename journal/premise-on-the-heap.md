# A snapshot between two writes made a coordinator's log differ for good

A model's review of the code suspected it, and a tester (a model) showed it.

## How it showed

The log's leader was paused for 2 s while snapshots were due. After a restart, one coordinator served other alerts than the others at 6,629 of 7,000 offsets, and was ready.

## Cause

An alert's premise, which is the alert that it counts on or the record that it revises, is a command of its own, just before it in the entry. Each command is one write, and `AlertHandler` kept the premise in a field between the two.
A snapshot is a copy of the store after any write. Whoever started from one that fell between them had no premise, and published what the others had refused.

## Fix

The state machine hands each command the one before it in the entry, and the alert reads its premise from that. The fields are gone. No stored form changes, so this also finishes the snapshots of 0.8.0 rightly, at level 15 too.

| option | why not |
| --- | --- |
| Store the premise in a row. | A snapshot of 0.8.0 lacks the row, and level 15 would get a new form. |
| Make a whole entry one write. | Commands read what earlier ones have written, so every read would have to go through a buffer that other threads read too. |

We went through every other field of the handlers. Each is stored, is a cache that `load` clears, or serves only readers. A log that differs already is [found and rebuilt](comparing-records.md).

## Tests

- `SnapshotTest` now gives half of its alerts a premise. It fails without the fix.
- Every run of the ordeal ends with `CrashCheck`. That replays the committed log with a new state machine wherever two kinds of command meet for the 1st, 2nd, 4th time and so on, and compares all rows. It found nothing else in 24 seeds. Its first version also missed this bug, in ten seeds with failing appends. It now counts a refused command as a kind of its own, since only a premise that fails matters. We have not seen that version catch the bug.
- `EqualMembersTest.aCopyAfterAnyWriteGivesTheSameArchives` starts a site's member from a copy after each write. Only a key's `lastSeenMs` and its cached load differ, which each member notes as it indexes. They decide only when the leader looks at a key. The test has no late stream.

## Cost

An `Optional` for each command.
