# Backups that merge into a running log

## The problem

The only backup was a copy of the coordinators' folders, and restoring it meant stopping them all. A restore into a running cluster must use no offset twice, repeat no alert, and lose nothing that was confirmed since.

## The file

A RocksDB checkpoint takes milliseconds, but it can only replace a log, holds what the sites have sent and the tokens, and binds every later build to each row.
So the file is a sequence of protobuf pieces, read from one snapshot. The command checks all of it and then sends the pieces one by one. Each is safe to repeat, so a failover costs one piece and no coordinator needs room for the file.

## Where old alerts go

| option | against |
| --- | --- |
| Replace the log | It loses what came since, and uses offsets again. Not built. |
| Append them | Every reader gets a million old alerts, and a webhook bars those phones again. Links by offset break. Not built. |
| An archive beside the log | Every search, count and retention needs a second path. Not built. |
| **Fill the offsets that the loss left out** | The log is no longer written only at its end. |

The jump after a loss leaves exactly the lost offsets free, and every live reader is past them. Two things assumed an append. Each row holds the size of all before it, so `RestoredRuns` keeps the inserted sizes apart.
And retention searched for one boundary in time, which could have removed a new cluster's young alerts for lying before restored old ones. It now goes run by run.

## What is overwritten

After a loss the sites bring back rules and hold lists that are newer than the backup. Putting the backup's back by default would undo those silently. So what differs is kept and named, and `--overwrite` replaces it.
What a restore has put [keeps its date](restored-rule-counted-as-changed.md), and so is not taken for an operator's change.

## What went wrong

- A second restore logged again each case that had got a new id. Cases are now known by their key and their opening.
- An alert that was raised again counted in two cases if somebody had commented on the new one, or twice in one if it was another hit of its `QUIET` span.
- Just after a loss no site has told of its lists yet, so a lost list would have passed for a changed one. The command now waits for that.

## Speed

The first backup of the full size took 73 s. We guessed at the socket's small send buffer, and a larger one gained nothing. Stack samples showed a search of the store for every entry of the list:
a merge kept asking the list's exhausted edits for more. That had also slowed every page of a list, and every upload that replaces one. Without it a list of a million entries is read in 0.4 s, against 3.8.

[The manual](../docs/backups.md#how-long-it-takes) has the figures. A restore applies each alert and each case once on each coordinator, and the next piece is planned only when the last is applied. We did not overlap those, nor profile it.
