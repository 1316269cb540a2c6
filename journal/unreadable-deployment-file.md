# A deployment file that was unreadable for a moment was never read again

It was found by the review of commit 6c9dd5b.

## How it showed

A new `deployment.json` was put in place before its owner was set. The node went on with the old coordinators and addresses for good, and logged nothing.

## Cause

`FileAddressBook` noted the file's modification time before it read the file, and `chown` does not change that time. The failure was logged only for debugging.

## Fix

The time is noted once the file has been read. Until then the node tries again twice a second, and logs each new reason once, as a warning. That also covers a mistake in `node.json`, which is read along with it.

## Test

`NodeConfigTest.aFileThatCouldNotBeReadIsReadLaterAlthoughItsTimeIsTheSame`, which fails without the fix.

## Cost

None.
