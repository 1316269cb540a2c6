# A reboot of the coordinators reported a loss

## The problem
After a reboot, a voter's files are exactly those of a machine that was started from a snapshot. So a reboot of most voters left a `gap` and a jump of the offsets,
and [we had chosen that](offsets-after-a-restore.md) over a silent loss. But a power cut of the coordinators is an ordinary fault, and the promises allow no gap for it.

## The options
Only the last was built.

| option | why not, or why |
| --- | --- |
| Trust a reboot, and leave the rest to the [marks at the sites](coordinators-rolled-back-in-place.md) | A whole cluster that starts from snapshots takes the marks back too, and would lose records in silence. Marks also tell only of records, and not of lost cases or shadows' alerts. |
| Mark a clean stop | A power cut leaves no mark, and a snapshot of a stopped machine has one. |
| Serve a record only once a site has its mark | It adds a round trip to each alert, and stops alerts while the sites are away. |
| Ask the members for their machines' uptime | It shows that a witness was not put back, but not how far the log had come. |
| **Give the members a note of the log's index, which they keep only in memory** | Having a note at all shows that the member has outlived the voters, so one message answers both questions. |

## The decision
A voter whose mark is void only for its boot says so in its status. If a majority are intact or only rebooted, they log `Rebooted` in place of `Restored`, and serve at once.
Each gateway then asks its members for their notes (`RebootCheck`). The reboot is cleared if most have one and none is beyond the log's old end. Otherwise, or after 30 s, the `gap` is written.
That need not come first, since it lies beyond every offset that was served.

A gateway gives each member a note when it first reaches it, and then one member every 5 s, or enough to reach all in five minutes. The simulator does not model these messages, and we did not measure their bytes.

## What we got wrong
- We expected a voter that had stayed up to see a new generation and write the gap itself, and delayed that by 2 s. Only a forced vote begins a generation, so the delay is gone again.
- The first run still had its gap, since the wrapper that guards a replica's thread did not pass the new call on.

## What is left
A snapshot that lacks under about 5 s of the log, and no record that a member has a mark of, now passes for a reboot. That is the case of a rollback in place that no witness outlives.
A reboot that the sites share still leaves a gap.

## Test
`NodeTest` has a reboot that a site outlives, one that none does, and a start from snapshots. `RestorableGroupTest` has the mixes of disks.
