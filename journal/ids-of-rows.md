# A file's rows bring ids

## The problem

The sender judged from likeness whether it had seen a file: by its first row, its path, ten shared rows, nine tenths of a sample. It kept logs on its own machine, and senders took turns by locks.
[Each fix](file-sent-again.md) moved the error, since two files that share rows are, byte for byte, what an edit of one leaves. Ten tests were marked as expected to fail, some for lost rows and some for doubled ones.

## The choice

Each row gets an id, and the site drops the ids that it has. The rule has no thresholds, so users can tell what it will do, and say otherwise with `--source` or `UNIQUE`.
The last commit with the guesses is 4f05f160.

An id is 128 bits of the SHA-256 of the source, the time as written and the values, plus the number of equal rows since the header.

| values are labelled by | fails when |
| --- | --- |
| the stream's names, as the old fingerprint did | a new column is filled by `--rename` or `--columns`: all rows are doubled |
| nothing, as a sorted list | two files have a call and its return in one second: a row is lost |
| position | columns or JSON keys come in another order |
| **the file's own names, or positions if it has none** | a piece of a file is sent without its header |

We took the last, as it depends on the file alone. The site never compares a row id's values, because after a new column the same row has one more.

A nested JSON value first went in as raw text, and a tester (a model) doubled a row by passing its file through `jq`. It now has one spelling.
`""` counts as missing, although a stream tells them apart. Otherwise a program that quotes all cells, or none, would double every row with an empty one.

## Counting equal rows

That takes a count for each row since the header, and a file may have a hundred million.

- Dropping the counts of old rows would need the sender's clock, and a wrong clock would silently merge equal rows.
- One mapped table would touch all its pages all the time. We did not measure it.
- We fill one table after another, and keep each one's least and greatest time. A file in time order never looks at a full one. The times are compared as text, since equal rows can be an hour apart when the clocks go back.

We first kept the newest table, of 6 MB, on the heap. That overlooked a follower's backlog, whose files are all open at once. So only 0.4 MB is on the heap now.
Shuffled rows probe every table, which is quadratic, but slowly: 5 million took 7.8 µs of the sender's processor time each, against 8.6 µs for one million in order with the JVM's start. The heap was 64 MB.

## What the follower still compares

We first meant to delete its log of lines too. Then a day's file that rotation compresses would be sent again, and all but its last hour set aside as too old.
So it still passes over the lines that an earlier file had below the same lines. That is no guess, as those rows have the same ids.
A tester (a model) showed that this also passed over rows that had been set aside, when they were put in the folder again. So the log marks those, and another file tries them again.

## Upgrades

Rows that were saved without ids are the hard part.

- Refusing a site below level 15 was simplest, but would stop a feed for as long as an operator puts off `insitu upgrade`.
- 0.7.0's keys are digests of all rows up to a batch's first, so a site can be asked how many rows it has from any place on. `KeyedBatches` does that. One class thus finishes an old follower's parcel, feeds a site at level 14, and knows a grown file after the upgrade.
- A parcel's form is fixed before its first try. Otherwise a lost answer and an upgrade together would double it.
- A later file may overlap lines that left without ids. For an hour, `LinesWithoutIds` looks its rows up in those files' logs.

We killed 0.7.0's follower under 10,000 rows a second, and then this one twice, eight times in all: against both levels, with renames, compressed copies, and files without times. In seven a parcel of 0.7.0 was under way.
All 654,000 rows were saved once. What 0.7.0 sent by hand is known only at the top of a file that began within the hour. Reading its logs would have kept most of the old code, so `send` warns instead.

## Speed

A million rows of five columns, with the sender and a site's three members on the same three cores of a busy machine. Each run was made three times, alternately with 0.7.0.

| | seconds | 0.7.0 beside it |
| --- | --- | --- |
| with ids | 14.0 to 14.6 | 10.8 to 13.5 |
| and reading while the last batch is under way | 13.1 to 13.4 | 11.5 to 12.9 |
| the same file again | 11.3 to 11.6 | |
| ten rows | 1.5 to 1.7 | 2.1 to 2.2 |

The sender's processor time is about the same as before, at 7 to 9 s. So the difference lies in the site's work on ids, and the overlap gains little while the cores are full.

In one run each of `benchmarks/watch 30000 30` on those cores, the follower kept up. It took 18.6 µs a row and 187 MB, and 0.7.0 took 16.9 µs and 164 MB.

## Names that look alike

`imsi` was taken for a slip of `imei`, and refused the file. No distance tells such words from slips, so a slip is now only a warning.
A Kafka record's time in another field is the opposite case, where silence gives a wrong answer. To refuse every record with such a field would have stopped feeds that work, so it is refused only if that time is over a minute from the record's.

## Tests

`RepeatsPropertyTest` runs real processes. `SendAgainTest`, `WatchTest` and `SendAndWatchTest` have the single cases, and `UpgradedSenderTest` has progress that 0.7.0 wrote.

## What a follower costs with ids

`benchmarks/watch 100000 90` took 176 MB at 0.7.0, and no row waited over 0.4 s after the first ten seconds. At 4cba56a04, on a busy machine, it kept up too, at 9.2 µs a row.
But its memory grew from 197 to 308 MB and had not levelled off, and rows waited up to 2.3 s in that span. Each is one run, and we did not trace the growth.
