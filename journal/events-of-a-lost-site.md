# A lost site's events exhausted the coordinators' heap

It was found by a developer while the fixes after 6c9dd5b were written and reviewed. Which one was not recorded.

## How it showed

700 keys had one pushed event of 64 KB each, within the memory budget of coordinators with 128 MB. Their site then went down, and the active
coordinator ran out of memory.

## Cause

When a site is lost, owners write its recent events to the alert log, so that a successor holds the same windows back. Every coordinator
kept all of them on its heap, as objects and again as their own ids, and no budget counted that. Each shard also unpacked hundreds of keys at once to
write them, whatever their size.

## Fix

`KnownEvents` keeps them only in the store, by site, shard, lane and key. The heap has just the names of the sites. A shard goes on to its next key only while
few events are on their way to the log, and counts a large one as several.

## Test

`KnownEventsTest` fails without the fix. With it the same cluster outlived the loss, and then a restart of all coordinators.

## Cost

While a site is lost, evaluating a key reads the store once for each such site. The store has a new form of these rows.
