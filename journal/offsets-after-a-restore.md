# Offsets after a restore, and commands that fail

## The problem

A restored log counted on from the end of the copy. In one trial a reader that resumed from its offset lost 241 alerts, read 241
others twice, and saw no `gap`. A gap was written only if a change of a rule had been lost too, and then it lay behind the reader. An offset
far past the end got 200.

A reader has nothing but a number, and may return after the log has grown past it. So a number that was once served must never
name another record. That takes two things: noticing the restore, and knowing how far to jump. The options were weighed by reasoning, and
only the chosen ones were built.

## Noticing it

| option | what decided |
| --- | --- |
| A command for the operator | The one who forgets it is the one whom we must protect. |
| Sites remember the log's length | It costs bytes at every site while alerts flow, and misses a copy that is newer than the last such message. |
| An epoch that readers send with their offset | Readers that know only `from` and `Last-Event-ID` would stay unprotected. |
| **The voters look at their own disks** | It costs nothing, needs no site, and is known before anything is served. |

The [vote gate](vote-gate.md) already tells a member's own, [intact](accepting-a-loss.md) files from a copy. A committed entry is on a majority of the disks, so
nothing is lost while a majority are intact. Otherwise each doubtful member appends a `Restored` command before it counts as caught up. A crash in
between leaves it doubtful, so the command can't be skipped. It names the index at which the log ended, and so the three of one restore make one gap.

A member whose vote is forced may look intact, so after a crash nothing showed that it still owed the command. It now syncs a file named `forced` before it
may vote, and removes it once the command is applied. A crash between those last two steps can cause a second gap, which does no harm.

Empty disks look like a new cluster. There the sites still give it away, by a catalog that the log doesn't know.

A volume that was rolled back looks just like one that has lost power. Our first version took both for a restore, so every power cut of the voters made offsets jump and reported a loss
that had not happened. 74b0e67 took both for a restart, and a review showed that a reader then silently misses alerts after a rollback. We prefer a needless gap to that, so a reboot of most
voters counts as a restore again. A file system that is rolled back without a reboot is still missed, unless a rule had changed or the operator deletes the marks.
For that case the Kafka sink keeps its own check of when its newest record was raised. Only a witness outside the voters could tell the two apart, and
[the sites have since become such witnesses](coordinators-rolled-back-in-place.md).

We looked again for a cheap witness, by reasoning alone. Only the last of these was built, and it finds only a part of the cases.

| witness of a rollback without a reboot | what decided |
| --- | --- |
| A copy of the last index in `/dev/shm` | A node writes nothing outside its data folder, and a new container would start with an empty one. |
| The id of the mount | Every restart of a container changes it, so each would leave a gap. ZFS rolls back without unmounting. |
| A gap whenever most voters restart together | It is sound, but a crash or a stop of all would then always report a loss. |
| The device under the files | It costs nothing, and is now part of the mark. It shows a snapshot that is mounted as a volume of its own, but no rollback in place. |

Two restores leave the mark of an intact disk valid, and are found by the mark of the last write. A tool such as `rsync -a` skips unchanged files, but gives that mark
a modification time before its change time. And a log that has lost its end stops short of the entry that the mark names.

The coordinators at first waited for `force-vote` if two disks were lost and the third was not, as a site does. That added nothing: the voters go on from the same log and
write the same gap either way, and the sites still have the last hour's events. They now wait only for an absent voter.

## How far to jump

Nobody knows how far the lost log had come. A fixed stride fails when the same copy is restored twice. So offsets go on from the time in microseconds, which no
log can outrun and which a double holds exactly until the year 2255. A wrong clock does little harm: a reader who is then beyond the end gets 416.

We first thought that the gap had to be the first record after the restore, and looked for ways to hold back all alerts. It need not be. Any reader from a lost
offset reaches it in the end, because it lies beyond them all.

A jump of 10^15 has one cost. The indexes are searched segment by segment, so `SkippedOffsets` tells a search where to leap.

## Ids

An id holds its rule's version. Emptied coordinators whose files had a rule's latest text called that version 1, and the site's versions 1 and 2
then became 2 and 3. The site's numbers now overrule those from files.

## Commands that fail

An alert of a version that the log didn't know threw on every replica, and again at every replay. A mirror that outlives a restore can propose one. It is now refused.
The rulebook and the decoder can throw too, for instance on a rule that no longer fits a recovered stream, and a list of such cases would never be complete.

So a command that throws is skipped, with an error in each coordinator's log. Its writes were only in a batch, and the heap is read anew from the store. All replicas skip the same commands, since
applying depends on nothing but the log. That does not hold for a failed disk, a lack of memory, or an entry of a later format, which still stop the one replica. In the simulator any such failure
ends the run, so that it hides no bug.
