# Data folders that every local user could read

It was found by the review of commit 6c9dd5b.

## How it showed

Outside the systemd unit, a node's folder and files had the modes 755 and 644.

## Cause

Nothing but the unit set a mode.

## Fix

At each start a node sets its data folder to 700, and `insitu node` runs with a umask of 077. A node that does not own its folder can only warn.

## Test

`DataFormatTest.onlyItsOwnerCanEnterANewFolderOrAnOldOne`.

## Cost

A backup must run as the node's user, or as root.
