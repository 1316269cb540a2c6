# A build works at two feature levels

## The problem

0.7.0 could run beside every build since 0.1.0. It spoke seven link formats, and wrote the log in the forms of seven levels. That took 127 lines that name a level below 14, of which 60 are left,
and two whole mechanisms that no current cluster used: `WrappedMarks`, which spelled events out in the keys of marks for owners of 0.1.0, and bare changes, whose guards were asked off the log's thread.
Each new feature had to be thought through at each level, and some 30 sentences of the manual said "from level 12 on".

## What could go, and what could not

A gate is one of two kinds.

- **It chooses what to write, send or accept.** These went. Live code takes the level to be 14 or more.
- **It chooses how an entry is applied.** These stay. A node replays its log from the last snapshot at every start, and members have snapshots of different places.
  If this build applied an entry of level 11 in the manner of level 14, a member that replays it would differ from one that has it in its snapshot, and both from the alerts that were published.

| option for old entries | why not, or why |
| --- | --- |
| Apply them in today's manner. | The members split, as above. |
| Demand a snapshot and an empty log before the upgrade. | No released build can be told to do that, and a killed node or an old copy has none. |
| Ship 0.7.0's state machines as a converter that runs once. | That is a second copy of both state machines, to save those 60 lines. A member that was down would still be sent old entries by its leader. |
| **Keep the conditions where entries are applied.** | `ReleasedEntriesTest` holds them against the rows of each release. |

Only the last was built. The aim was one package for all that reads old data, and it was missed: a condition inside `RuleTable` can't move without the code around it.
`Format8Rows` could move, but it and `SentLog` call each other, so that would have added a cycle of packages or an interface with one user.
`ArchitectureTest` lists the classes that may name a level below 14 instead.

## Who raises an old level

| option | against |
| --- | --- |
| Refuse to start until the operator has raised it. | Only a running coordinator can raise it. |
| Only the log's leader. | Beside a leader of 0.7.0, a new coordinator would own shards at the old level for as long as the upgrade lasts, with no gates. |
| **Each coordinator of this build, whenever it sees a lower level.** | A node from before 0.7.0 that is still in the cluster stops. It could not link with this build anyway. |

The raise is the entry that `insitu upgrade` logs, so 0.7.0 applies it too. It is asked at each poll and not once at the start, because an emptied log can take an old level back from a site.
A coordinator of this build can't reach a log whose voters are older than 0.7.0, so one that is started by mistake changes no level and can go back.

For the moment before the raise is applied, an owner may log a block or an alert in today's form. Both builds read these at any level, and apply them alike. Clients' changes get 503 meanwhile.

A site raises nothing. It may be cut off for hours at its old level, and the connections of its own log don't tell a member's build. So it keeps the gates on all that it stores.
Only two on what it sends went, for previews and for restated claims, which every coordinator that it can link with understands.

## What it gained

| | deleted | added |
| --- | --- | --- |
| source lines | 769 | 211 |
| test lines | 220 | 86 |

Eight golden files of link formats went too. Format 22 codes exactly as 21 does, so the files of 21 were renamed and not made anew. No speed was measured.

## Wrong guesses

- That the deletion would be of thousands of lines. Most of what old levels cost is in applying them.
- That the tests of a shard ran at the newest level. `PreparingMemberTest` has a log that was never founded, which counts as level 8, so it had only ever seen wrapped marks.

## The rolling upgrade under load

`tools/test-rolling-upgrade` ran once in each form, with its 12 nodes and the bench on 3 cores of a busy machine. **All three runs failed**, on lateness alone. Each had about 205,000 events and 1,177 alerts, and none lost, doubled or invented one.

| restarts | alerts after 2 s | the slowest |
| --- | --- | --- |
| founded by 0.1.0, to 0.7.0 at level 8, then to this build | 5 | 2,706 ms |
| from 0.7.0 to this build | 3 | 2,506 ms |
| from 0.7.0 to 0.7.0, as a control | 4 | 2,210 ms |

In the first, the level went from 8 to 14 on all three coordinators within 0.2 s, two of them running 0.7.0, and no alert was late then.
The control suggests that starting JVMs on so few cores are the cause. One run of each does not prove it, and the test has yet to pass on enough cores.
