# A key's later matches waited behind its flood

It was found by the review of commit 6c9dd5b.

## How it showed

A phone made more calls than a coordinator holds of one key. Half an hour later it made two calls that are a match by themselves, and they had no alert until the flood's windows had expired.
A match of two other sites that lay in those windows expired with them, and the `gap` named only the flooded site.

## Cause

Under a rule with `QUIET`, an evaluation stops at the first window that is in doubt, since its alert might stand for the next. For a paused key that doubt can last for the hour.
The gap was owed only for the sites that held what was missing.

## Fix

The windows of a paused key that reach back to its dropped events are evaluated apart (`PausedKeySplitter`). They are pending, and like any pending window they hold up no later one. The later ones are pulled and decided as ever.
If the key only waits for room, the later ones begin a `QUIET` further on, so that the earliest hit is still the one alerted. A pause now keeps the newest 32nd of the events, which may be those of a later match.
The gap also names each site that has a known event in the expiring windows.

## Test

`PausedKeyTest`, whose cases all fail without the fix. In nine seeds of the ordeal with keys that are too large, the missed matches fell from 1,509 to 1,152.

## Cost

A paused key holds a 32nd of what it held before, and its later windows may have the rest of the flood pulled for them.

## Since then

A key that is too large now [goes to the disk](keys-larger-than-the-heap.md) and gets its verdict. It is paused only if the disk has no room, which is what `PausedKeyTest` now plays.
