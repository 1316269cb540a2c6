# A mirror that outlived a restore took a new lane for a lost one

## How it showed

An independent tester of the operator's tasks suspected it by reading, and a unit test showed it. A restored log gives the id of a lost lane to the next rule that is put, unless a site has told it of the loss.
A mirror that ran on went straight from the one history to the other. It compiled the new rule, but kept the lost lane's list of sites, and so left out sites that the rule covers.

## Cause

`ShardDispatcher` kept what it knew of a lane for as long as the catalog had a lane with that id.

## Fix

It forgets all lanes when the log no longer has the catalog that they came from. The shards have dropped theirs already, since a mirror that fetches a snapshot does not serve.

## Test

`ShardDispatcherTest.aLaneWhoseIdARestoredLogHasUsedAgainCoversItsOwnSites`.

## Cost

One lookup in the store for each change of the catalog.
