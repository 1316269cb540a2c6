# A voter never caught up with a large store

A tester (a model) found it. This is also the record of how snapshots now move.

## How it showed

A coordinator with an empty disk fetched 600 MB of 1.26 GB, threw them away, and began again, for ever. It logged nothing. A site's archives went the same way.

## Cause

The Raft library's copier asks for one megabyte in each round trip, and ours went through the range coder, on the connection of the heartbeats. That made 3 to 5 MB a second. The leader's order to install the snapshot timed out after five minutes, and the copier then dropped all that it had.
A mirror fetched 256 kB in each round trip, and began anew after 3 s of silence or a change of voter. `SnapshotMender` had a third way.

## The limit

A transfer carries what is under way once in each round trip. Linux lets one connection send 4 MB ahead by default, which is at most 27 MB a second over 150 ms. A line of 1 Gbit/s needs 19 MB under way.
Pieces are appended in order, so all that is under way may come to lie on the heap. We allow 32 MB, or a sixteenth of the heap. That is 224 MB a second over 150 ms, and the cores and the disk come next.

## Options

| option | why not, or why |
| --- | --- |
| A longer timeout, and the library's `filterBeforeCopyRemote`. | It stays at a megabyte in each round trip, resumes only whole files, and loses all with a new leader. |
| More parts under way on the members' connection. | Heartbeats and votes would wait behind them, and behind their coding. |
| A port of its own. | Every firewall would have to change. |
| **Up to 16 further TLS connections to the replication port,** told apart by the server name. | Nothing waits behind them, and nothing is coded. |

`SnapshotInstaller` holds the leader's order back, fetches, and then hands the library a whole snapshot through its `SnapshotStorage`. Voters, members, mirrors and the mender all use one `SnapshotFetch`.

- **Files are kept by name, size and checksum.** So a fetch goes on after a restart, and a later snapshot of the same node costs only its new files.
- **It keeps to its source** when another node leads, since no two stores share their files. Any snapshot will do that ends no earlier than the leader's.
- **It outruns the log.** A source takes no snapshot while it is read, and so trims nothing. If the leader is another, or trims during the replay, the next round fetches only what is new.
- **The window is the lists' `PieceWindow`.** It grows until pieces queue for 50 ms, so commits on the same line stay quick. We gave it no floor: a megabyte would be a queue of 0.8 s on a line of 10 Mbit/s. On a line whose delay nearly always lies 50 ms above its least, it falls to a few pieces.

0.8.0 would take a second connection for a replacement of the first. So a member first asks whether its source knows the new call, and if not, fetches a part at a time on the old connection, though without a deadline. A mirror falls back to its link, and 0.8.0 still fetches from this build as before.

## What went wrong

The first bulk connections were all dropped: Netty sends a server name only if it has a dot. And the first progress text changed with every piece, so the node logged it twice a second.

## Measurements

[Sizing](../docs/sizing.md#catching-up) has the times. On the same cores, a store of 262 MB went from 0.8.0 to a voter and a mirror of this build, and the other way, each in 24 to 58 s.
With clocks that ran eight times as fast, and so with a very uneven delay, 560 MB took seven minutes of those clocks, in one piece.

## Tests

`CatchingUpTest` cuts a transfer of 120 MB, and then restarts the member or changes the leader. It allows 35 MB to be sent twice. `SnapshotFetchTest` has a source that answers as 0.8.0 does, torn files and a bad manifest. `DivergenceTest` has a mirror fetch in bulk.

## Cost

Up to 32 MB of heap on each side during a transfer. The source's log grows meanwhile.
