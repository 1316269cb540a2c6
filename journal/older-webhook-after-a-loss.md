# After a loss of the log, a webhook went back to its old address in silence

## How it showed

A tester (a model) moved a webhook of `node.json` with a put, and took the coordinators' disks away. After the restore the alerts went to the old address, and nothing said so.

## Cause

The files are offered to the empty log. The restore compared only names, and found this one.

## Fix

The restore names every connector that runs as a file says, and each coordinator logs those that may be older once it learns of a loss. That also covers a deleted connector that is back, and changes since the backup.

## What is left

The old address still gets alerts until the operator acts. The settings themselves are in no backup, as they hold secrets. Holding the files' connectors back after a loss would stop the alerts of everyone who has only files.

## Test

`ClusterConnectorsTest.aSourceOutlastsARestartDuringACutAndTheLossOfTheLog`.
