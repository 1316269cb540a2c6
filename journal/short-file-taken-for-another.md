# A short file without times was taken for another

## How it showed

It was a known limit. A followed file that began with the few rows of another lost them in silence if it had that one's date or its inode, or if that one's last line was unfinished.

## Cause

Either was taken to show a copy or a renaming. But files of one archive share a date, and ext4 gives a deleted file's inode to the next one. A bookmark of an unfinished file had neither.

## Fix

A file is the same only if it has the same inode and the same time of creation, which every bookmark now keeps. Any other is refused with its reason.

## Cost

Such a file is also refused if it is a copy that kept its date, as from `gzip`. So is one that has grown and was renamed while no follower had it open, where Java can't tell when a file was created,
and one that was renamed during the follower's upgrade from 0.6.0. After an upgrade, a follower compares each file with its bookmark once.

## Test

`WatchTest.soItIsWhateverElseItHasOfTheOther` and `aFileWithoutTimesIsReadOnAfterItIsRenamed`.
