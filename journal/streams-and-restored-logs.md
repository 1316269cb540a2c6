# Streams in the log, and a log that goes back in time

## The problem

At 1ecc7e8 every node read the streams from its own rules file, and saved rows had no column names. Three
slips of an operator were reproduced:

- Two `TEXT` columns swapped in one member's file. Its peers read its batches with the columns swapped, and
  an alert was missed without a word.
- A column added to the file between two starts. Members crashed on the older, shorter rows at every start.
- All coordinators restored from a copy older than a change of a rule. Sites reported a catalog version
  above the log's, the coordinators waited for their log to reach it, and no alert was raised again.

The options below were weighed by reasoning. Only the chosen ones were built.

## How a saved batch knows its columns

| option | cost | what decided |
| --- | --- | --- |
| The number of columns alone | nothing | It is wrong once a restored log gives a position to another column. |
| A version number, and a table in the site's log | 1 byte a batch | The numbers can be used again after a restore, and the table must outlive trimming. |
| **Names and types in each batch** | 45 bytes a batch for `calls`, in the site's own log only | It depends on nothing else. |

Members keep one copy of each distinct list in memory. Rules see a batch through a projection by name and
type, which is the identity unless the stream has changed.

A site no longer acts on its file at all. The price is that a new site can't save until it has reached the
coordinators once. Saving under the file's columns until then would have been safe for a swap, but not for a
misspelt key column. Coordinators vote with their files, so one edited file can't found the cluster.

## Telling a lost version from a late one

A coordinator that sees an unknown version may only be behind the log. A timeout would guess. Instead it
fetches the site's catalog and proposes it. The site had that catalog from a committed entry, so if the
version is still unknown when the proposal is applied, the log has lost it.

A counter is not enough as a version. A restored log counts on from the copy, and one change later it agrees
with a cut-off site on the number while lane 7 means another rule. So the low half of a version is a checksum
of all changes so far. It includes the time of founding, which is how empty disks are noticed even when the
rules never changed.

## What recovery does

| option | what decided |
| --- | --- |
| Refuse, and offer a command | Detection is down until somebody is awake. |
| Push the log's older catalog to the sites | It silently undoes confirmed changes, and senders of a newer column are refused. |
| **Take the site's catalog, then repeat the changes made since the restore** | Nothing confirmed is undone. |

All lanes then get ids that neither history has used. That makes every site index its events again, which we
accept once in a disaster: no statement of the lost history can then be taken for one about a live lane, and
the sites need no code for conflicts.

With three sites and three coordinators on one busy machine, a new match was alerted 9.6 s after starting
the restored coordinators, and 8.8 s after starting empty ones. Those are single runs, with the start of the
processes included, and the sites held only a few events. Recovery with full sites was not measured.

## What we got wrong

- We expected missing keys to be handled by calling such events irrelevant. Two rescans at the site read the
  key before asking for relevance, and crashed. The ordeal found that within 30 seeds of adding columns.
- We ran 400 ordeals with a restore added at a random moment, and excused lateness up to it. None gave a false
  alert, but they showed two bugs. A revision in progress kept a lane that recovery had replaced, and was never
  written. And a report from a long-paused leader, with a version that no site had any more, blocked all later
  reports of its site. Both are now staged tests. Of 500 new seeds, two then broke a promise, by being late while a
  voter stayed down through the restore. The restore is not a standing fault of the ordeal, because
  its checker assumes that the log never loses a record.
- We first forgot the Kafka sink, which keeps its offset in Kafka. After a restore it would have skipped every
  new alert until the log had regained its old length. It now notes when its newest record was raised.
- A default takes no room in a request, so a small body could have filled the heap. Ingest now counts it.

## What is left

Sites know nothing of the alert log's length, so they can't show a restore that loses alerts but no change of a rule.
We first let that pass, and let lost offsets be used again. [Both are now mended](offsets-after-a-restore.md).
