# Any files, and following a folder

## The problem

Real call records have no header, local times under another name, and rows out of order. They come as files that grow, are rotated and are compressed.
One row that was two hours old made a whole file save nothing. Options without a figure below were judged by reasoning, and not built.

## Rows out of order

| option | |
| --- | --- |
| Always sort into temporary files | One path, but every large ordered trace would need its size in free disk |
| Sort on meeting the first row out of order | Alerts have been printed by then, and may be wrong |
| **Read the times first, and sort only what needs it** | chosen. `simulate` already made such a pass, for the sites |

| `reference` on 2 million calls, with a rule that reads none; three alternating runs on two shared cores | |
| --- | --- |
| before | 3.1 to 4.6 s |
| with the first pass | 5.2 to 6.9 s |
| and with cells cut out only when asked for | 4.7 to 5.5 s, beside 3.6 to 4.0 s before |
| the same rows shuffled | 8.8 to 11.3 s |

So `reference` pays about 0.6 µs more for each row. Files are now split into lines before FastCSV sees a row, because that can't go on after a stray quote or after the end of a file.

## Rows that are too old

Leaving them out is easy. Sending the file again is not, since what is too old has changed by then, and the first keys may have expired while later ones live.
A job that sends a growing file every ten minutes would have saved its last hour again in every run.

| option | |
| --- | --- |
| The site leaves them out | It breaks "whole or not at all", and does nothing for expired keys |
| Try the key of each old row, back from the first young one | Up to 5,000 requests, also the first time |
| Batches aligned to powers of two, each ending at an old row (c2af3da7) | 13 tries at most, but 4,000 shuffled rows, half of them old, took 36 s |
| **The same, but a batch passes over old rows** | chosen: that file takes 220 requests and 14 s, with the whole cluster on two cores. A later run finds the earlier batch from its `count` and the times before its first row's |

A row that is slightly ahead still stops a file. It turns valid later, and a batch that began with it would hold rows that were saved under other keys.

## Following

| question | rejected | chosen |
| --- | --- | --- |
| What survives a crash? | An offset, with keys made from it: the file may be rotated or changed before the batch is repeated | The parcel itself is synced first. That writes each row twice more |
| What is the same file? | Its name fails at rotation, its inode at gzip and reuse, and its first kilobyte while it is short | The checksum through its first good row finds bookmarks, and that of all lines read confirms one |
| Is a last line whole? | At once saves `90` for `900`. Never loses the last row of many exports | After a minute without a change, with a reject if it grows after all |

A file that is overwritten in place keeps its inode and may be longer at the next look, so an open reader compares the last kilobyte that it read.

## Speed

Each row is one run of `benchmarks/watch` on eight cores of a busy machine, with a real site and 64 MB of heap for the sender.

| | offered 300,000 a second for 10 s | offered 100,000 a second |
| --- | --- | --- |
| one thread; three rules | | 86,000 over 40 s, 6 s behind from the start |
| reading beside sending, one parse for each minute's times, the serial collector (not timed apart) | 108,000 | 84,000 over 60 s |
| the same under one rule | 101,000 | 80,000 over 60 s |
| two batches in flight, and encoding on the reader's thread | 145,000 | 0.3 s behind until second 40, but 76,000 over 90 s |

Every long run fell behind after five million rows. We blamed the site's admission, and then its paging. Both guesses were wrong: it fell behind a stand-in that only counts rows too.
Each file stays open for a minute, and kept the 10,000 texts of each column in which doubtful ones are looked for. Six files filled the heap.
With those released, it stayed under 0.4 s behind the stand-in for eight million rows, at 6.2 µs a row. With a real site on eight quiet cores it then saved nine million rows at 99,959 a second, at 5.6 µs a row.
