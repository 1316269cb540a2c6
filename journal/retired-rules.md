# What a deleted rule may cost

## The problem

A replaced or deleted version stays in its lane for 67 minutes, because a late event may still complete one of its windows.
The limits counted only the rules in force. An outside check found two ways to use that.

- One rule was given 200 keys in turn and deleted. Its 200 lanes went on indexing every event, and at 10,000 events a second all three
  members of a site died, again at each restart. By arithmetic, a lane's table for 150 s of such traffic takes 7.5 MB, and the heap had 1 GB.
- A rule of 62 KB was replaced 75 times. The catalog then outgrew the 4 MiB of a log entry. The site's leader dropped the failed append and
  tried again for ever, so new rules were listed as live and never matched.

## What we chose

**The log keeps the limits, and retired versions count.** They were checked only before a change was proposed, so changes made side by side
could pass them. One rule's versions may take half of each limit. Without that share, one script that edits a list would block every other change for an hour.
The text limit is 1.5 MiB because a restored log may merge two catalogs, and the result must still fit in an entry.

**A lane without a rule in force indexes only late events.** A rule that joins it later needs the events that were left out. We weighed three ways, by reasoning only.

| way | why not, or why |
| --- | --- |
| never join such a lane | It is the least code, but each cycle of delete and create would take another of the 32 indexes, and sites would claim every key again. |
| rebuild the whole index | Reports wait for the index of an open rule, and a retired rule is open. All rules would wait for up to an hour of events to be read. |
| index the new rule's window anew, and swap that stretch in | Chosen. It is the work that a longer window already needed, and only the new rule waits. |

**A text travels once.** A gateway leaves out the texts of the catalog that the site last named, and the site's log does the same. Before, the 75th edit would
have sent 4.6 MB to each site, which is 37 s of a 1 Mbit/s line before compression. Splitting the catalog over several entries would have removed the failure and kept that cost.

**History lies on disk.** The rulebook was rebuilt at each start from every command that had ever changed it, and kept each version parsed. An hourly edit of 62 KB
would have made that 540 MB of text in a year. It now has a stored form, and old versions are read from the store when an old alert is shown.

## What else the search found

- A report was split by its number of notes alone. 1,024 keys of a few text columns outgrow an entry, and that site would never have reported again. It is now split by bytes too.
- A node's own failed appends reached no log, metric or status. `AppendMonitor` now reports them.
- An executor keeps a scheduled task's exception in a future, and never runs a periodic task again. The liveness poll and the redialling of peers were such tasks. They now go through `Timers`.
- The limit on streams had the same race as those on rules, and a client whose change the log ignored was told of somebody else's version.
- Metrics kept a series for every rule name that had ever been used.

## What is left

- The store keeps every version's text for good, as it does not know which alerts still name it. The limits bound that to 1.5 MiB an hour.
- A trickle of late events makes a retired lane open tables as large as a live lane's, since a table has a place for every event number. The limit on indexes bounds that.
- The statements on one key are never split. A key of many kilobytes under hundreds of rules could still outgrow an entry, until the log [left out a repeated key](oversized-messages.md).
- Parsing and compiling a rule of 62 KB takes 55 to 170 ms. A site does that on its core thread, once for each new text and [in portions](compiling-many-large-rules.md#after-a-cut).
