# Nodes never learned the time over long lines

It was found by the review of commit 6c9dd5b.

## How it showed

With round trips of 450 ms, a new cluster did not become ready, and `saved_at` stayed 15 s behind.

## Cause

A reading that took over 410 ms was dropped, since it could be off by more than the tolerance.

## Fix

A slow reading counts if the one before it from the same peer took as long, within 100 ms (`SlowClockReadings`). That is the mark of a long
line. Pings that waited for a link or a paused peer are answered together, so their round trips differ.

## Test

`ClusterClockTest.aClusterWithLongRoundTripsFoundsATime`, with round trips of up to 3 s.

## Cost

Over such a line, the time can be off by up to half the round trip, if the two ways differ or clocks have drifted.
