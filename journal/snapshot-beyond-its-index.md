# A snapshot of the alert log held entries beyond its name

## How it showed

An independent tester of the operator's tasks found it by reading. A copy of a running coordinator's folder can hold a snapshot that is newer than its log.
Once such copies were put back, the log gave the indexes after the snapshot's name to new entries. The state had those indexes already, and skipped them, be they alerts or the record of the restore.

## Cause

A snapshot is written while entries go on being applied, but it was named for the entry at which it was begun.

## Fix

The replica reads from the finished snapshot which entry is its last, and the snapshot is named for that one. If it holds only a part of that entry, whoever loads it applies the rest
from the copy of the entry that it also holds. A mirror that opens its own store does the same.

## Test

`RestorableGroupTest.aCopyWhoseLogIsOlderThanItsSnapshotUsesNoIndexOfThatAgain` and `AlertLogReplicaTest`.

## Cost

None. Taking a snapshot still does not stop the writer.
