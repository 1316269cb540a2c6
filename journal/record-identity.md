# Saving each record once

## The problem

Mediation systems deliver a call twice, and a sum over both copies raised a false alert. An idempotency key does not help, since the second copy comes in another batch.
The file sender guessed from likeness whether it had seen a file, and each fix moved its error. Both need the same thing: an id for each record, which the site knows for an hour.

At 5,000 events a second that is about 20 million ids. They may take under 100 MB of heap, a collision must drop nothing, one core must still take 100,000 events a second, and a stream without ids must not pay.

## Where repeats are dropped

| option | why not, or why |
| --- | --- |
| As the entry is applied | A saved batch would differ from its bytes in the log. Worse, a member that replays a trimmed log lacks the ids from before its first checkpoint, and would keep rows that the others dropped. The ids would have to go into snapshots, and every member would pay for every lookup. |
| Only the leader proposes, and remembers what it has in flight | Any member takes batches today. Followers would have to forward them in another form, and a new leader would have to rebuild what is in flight. |
| **The proposer sifts, and the members check the rest** | The entry says up to which event its proposer has looked. Members look only at the events after that, and on any hit the batch goes back and is sifted again. |

The last is how idempotency keys already worked, and it needed no change of snapshots or trimming. These were not built against each other, since the first two fail on their design.
Its price is a second trip through the log when two batches with one id are in flight together. Each such trip follows some batch's success, so there is no livelock.

The entry also names its catalog. Without that, a batch that was sifted before `UNIQUE` arrived could be saved after it with its repeats.

## What an id is

**`UNIQUE`.** The index maps a hash to event numbers, and the saved event is read and compared. So the log gains no digest, the hash can be a secret of each process, and a collision costs only a read.
A stored digest of id and values would have spared that read. But it would be a stored format for ever, could drop an event, and could not say which column differs.

**A row's own id** is 128 bits, kept exactly beside the batch. At first its values were compared too. That was wrong: the same row comes with another time after `--zone` is corrected, and a row of a file is known by its text. Now a known id is a repeat, and no event is read.

**Whether a row gave a time** is one more bit in the log. Times are compared as sent, and a row without one gets a new time at each arrival.

**Expiry** does not follow the events. They are kept from 69 minutes to over a day, depending on the rules. So an id that comes round again would be refused or not by chance, and a rule of a day would make the index twenty times as large.
An id is in force for exactly an hour. It can be found five minutes longer, for a repeat that passed the test of its age just in time.

**Receipts.** A batch that skips rows must give its retry the same answer, even if it saved nothing. Such a batch has no event that would hold back the trimming of the log.
A restarted member would then have forgotten its key, and could save a row that the others answer from memory, such as one that is no longer in the future. So kept receipts hold back trimming too.

## The index

A new id is the usual case, and must be ruled out against all others.

The newest 393,216 ids of a stream are in a hash table in the heap, at 8 bytes a slot. A full table is copied to scratch pages as it is, with no sorting, and is never merged or rewritten. Bloom filters of 16 bits an id spare most reads.

| option | a lookup of a new id | adding it | heap |
| --- | --- | --- | --- |
| RocksDB, with Bloom filters and no write-ahead log, at only 10 million ids | 1.6 µs | 5.3 µs, with its compactions | none |
| a filter for each table, at 23 million | 2.4 µs | 0.21 µs | 47 MB |
| **about nine filters, each over several tables,** at 23 million | 1.7 µs | 0.24 µs | 52 MB |

These are processor times of single runs on a machine with three times as many busy threads as cores. Commit 8eb837bf has the program and the two losing options.
Every member adds each id, and does so again at each restart. With RocksDB that would be two minutes for 23 million, and it would take the leader past 10 µs an event.
With a filter for each table, a lookup grows with the number of ids. With groups the number of filters stays put, and only the reads after a false alarm grow.

We expected a lookup to take a few hundred nanoseconds. Nine filters are nine cache misses, and one new id in about 80 passes a filter and reads each table behind it. How the time divides between those was not measured.

**Rows that come again mostly come in their old order.** So after a repeat of event n, the next row is first held against event n + 1, and the index is not asked.
With 6 million events held, a repeat in order took 0.7 µs against 5.0 at random for rows' own ids, and 6 against 20 under `UNIQUE`. That includes the gain of reading in order, which was not measured apart.

## What it costs

[Sizing](../docs/sizing.md#ids) has the figures. With 24 million events held, ids take 60 MB of heap. At 102,000 events a second, the leader's core is 68 to 75% busy under `UNIQUE`.
In its first 40 s, while the compiler shares that core, such a site refused up to 687 of about 3,300 batches. Without ids it refused up to 377, and 202 before this change.

Under `UNIQUE`, the profile is flat. Hashing the column, once to sift and once to apply, is 18% of the parser's and the core's time, and looking ids up 10%. A long text column also slows the lanes, which must skip it.
The median acknowledgement is longer with ids, probably because 1,000 rows then exceed the 24 kB after which a batch waits for the next poll.

**A stream without ids** writes the same bytes to the log as before. Its batches only carry their lines, and which rows lack a time, as far as their proposer. Three alternating runs at 102,000 events a second gave the leader 3.85, 4.57 and 4.57 µs an event before, and 5.09, 4.67 and 4.21 after.
The later build ran beside two other clusters, and its worst run waited for the host's processors.
In four pairs of `soak`, run side by side on a busy machine, the parser and the core took 1.87 to 2.89 µs before and 1.81 to 2.89 after. A few percent either way would not show in these.

## How it was checked

`EachIdOnceTest` holds three members that lag and restart against a map, with hashes of 4 to 9 bits in half of its runs. The ordeal's seeds from 3,000,000,000,000 deliver records twice amid all other faults.
Five bugs were planted: no check at apply, a trusted hash for either kind of id, shifted times, and trimming past a receipt. The tests found four. They missed the last because they read only the leader's answer, and now also count the follower's events.

The first version of the ordeal's senders read saved events back from the member that had answered, and found none. A follower gets the leader's result before it has applied the entry itself.

## What is left

- A batch was sifted in one task, which could take a second. It now [goes in steps](sifting-in-steps.md).
- Admission charges a source for its repeats as for new rows.
