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

## How it was checked

`EachIdOnceTest` holds three members that lag and restart against a map, with hashes of 4 to 9 bits in half of its runs. The ordeal's seeds from 3,000,000,000,000 deliver records twice amid all other faults.
Five bugs were planted: no check at apply, a trusted hash for either kind of id, shifted times, and trimming past a receipt. The tests found four. They missed the last because they read only the leader's answer, and now also count the follower's events.

The first version of the ordeal's senders read saved events back from the member that had answered, and found none. A follower gets the leader's result before it has applied the entry itself.

## What is left

- A batch is sifted in one task. Repeats in random order take several reads each, so a batch of 50,000 holds up the member's thread for up to a second, and for longer if the operating system has not cached the scratch files.
- Admission charges a source for its repeats as for new rows.
- For a lateness of days, each stream already has its own index, and only `SavedIds` knows the hour. But two days of 5,000 events a second would take 1.9 GB of filters, which would then have to leave the heap.
