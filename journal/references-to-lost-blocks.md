# An alert referred to blocks that were lost with its owner

## How it showed

It was [the known price](saying-it-once.md) of references, and a developer (a model) staged it. An alert on 600 or 1,500 new events left out a site. The coordinators restarted as soon as it was served, and the events' own site was cut off.
The revision then waited for that second site. With 200 events it came.

## Cause

Only 4 kB of a key's unlogged events go along with its alert. The alert referred to the others as well, whose blocks were to follow it.

## Fix

It refers to blocks only if all that the key has in the `Outbox` goes along, and else spells its events out. Holding the alert until the blocks are logged would have cost it a commit or more.

## Cost

The events of such an alert are logged twice, as they were before there were references. That takes an absent site and over 256 events of one key that are not logged yet.

## What is left

Events that take over 64 kB go in several entries, which may follow the alert. And a revision must wait for a second site if the first brings events that were saved after the second left, since only that one knows its window as of then.

## Test

`RevisionTest.soItDoesIfTheLastOwnerWasLostJustAfterTheAlert`.
