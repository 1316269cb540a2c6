# What goes into a site's log

## The problem

A new leader must know what its site has promised. If it had to say everything again, 75,000 claims
would take longer than an alert may. And the log is trimmed by time, while claims last for hours.

## Decisions

**The filter's output is logged, not its input.** We first meant to log requests and have every member
run the filter. That needs the filter to be deterministic, including its cost estimates, and triples its
work. Instead the leader works out a report, logs it, and sends it once it is committed. Followers only
apply it. Requests are not logged at all: a coordinator asks again. The price is two small log entries
a beat, which stay inside the site.

**Moves are numbered.** A report is computed from a state, and an append whose outcome was unknown can
land later. So each move names its turn, and one out of turn is ignored.

**No snapshots.** A member replays from a checkpoint entry, and standing claims are written again after
each one. Working this through showed a trap before any test did. Whether a batch is a retry depends on
the hour before it, which a member that starts in mid-log does not have: it would number events
differently from its peers. Putting the hour's idempotency keys into each checkpoint would take
megabytes. Instead the proposer looks for an earlier try, the entry names the checkpoint up to which it
has looked, and an entry that crosses a checkpoint is sent back. That holds up saving for one commit
every ten minutes.

None of these alternatives was built; they were dropped on the reasoning above.

## Slow disks

One alert of [the independent check](independent-check.md) took 2.4 s while all three disks of its site
did 20 operations a second, at which a synced write takes up to half a second. We looked for syncs to
spare, and found none. An idle leader made 40 calls of `fdatasync` in 10 s and none of `fsync`: one for each
beat's close, and one for its report. Ratis's metadata entries are off, and entries that wait share a sync.

But a report is worked out from a committed close, a pull takes one more report, and each may first wait for a
batch's sync. To put close and report into one entry, the leader would have to know which batches lie before it
while they are still uncommitted. That is no small change, and it was not made.
