# The audit trail

## The problem

Nothing said who had changed a rule, or who had looked at a subscriber's calls.

## Options

Only the last was built.

| option | against |
| --- | --- |
| A line in the node's own log | It is spread over the coordinators, and lost with a machine. Logs also hide keys. |
| The HTTP server logs a record for every call that changes something | It needs no code in any route. But a crash between the two entries leaves a change without a record, or the reverse. |
| A field for the user in each command | The commands of levels 8 and 9 can't change, and every handler would write rows of the trail. |
| **A command of its own, in the same entry as the change** | It does not know whether the log then ignored the change, as it does when two cross. |

A row's key is its time and a serial number, both negated. So the newest come first, a span of time is a range of rows, an entry that is sent twice leaves one row, and two trails can be joined.
A counter in the log would have given neater cursors and none of the rest. There is no index by user or name: a page reads at most 100,000 rows, and then gives a cursor.

An investigation logs its record while the sites are asked, and waits for both. A key's status is not recorded, since programs poll it, and each call would cost an entry across the locations.

With 16,000 records and round trips of 80 ms, a page of 1,000 took 0.17 to 0.18 s, and a search that matched nothing 0.18 to 0.19 s.

## What is not recorded

`force-vote` is given while a log can take nothing. So each node keeps it in its data folder, and repeats it until the coordinators' log has it (`NodeTest`).
We first left sites out, since a stolen member could then write the trail under any user's name. Now it gives only the user and the time. The coordinator writes the rest, says whose word it is, and takes one a minute from a member.

These two were not built:

- **Refused calls.** Records never expire, so anybody who reaches a port could fill the coordinators' disks.
- **Reads of a key's status.** A program that asks about each payment would add a lasting record for each. (`UnauditedCallsTest`)
