# A start from snapshots passed for a reboot

**Found by** `NodeTest.aStartFromSnapshotsLeavesOne`, which failed in two of three runs on a busy machine.

**How it showed.** The coordinators ran for 3 s, and were then started from snapshots taken before that. No `gap` was written.

**Cause.** A gateway gives the members [their notes](reboots-and-witnesses.md) as soon as it reaches them, when the log has often not moved yet. The next note came 5 s later, so until then no note showed more than the snapshots had.
The test had passed only because it stops the nodes one by one: the next location took over for a moment, and sent notes of its own.

**Fix.** The log's first entry after those notes is told at once. That is one more round of a few notes for each start.

**Test.** `RebootCheckTest`. `NodeTest` is unchanged.
