# One batch of repeats held up its member for a second

It was a known issue, from the timings of [record identity](record-identity.md). A batch was sifted in one task, and a repeat in random order takes about 25 µs. So 50,000 of them stopped the member's saves and reports.

## Fix

An `EntryDraft` sifts 1,024 rows in a task. Nothing in the log had to change: an entry already names the event and the checkpoint from which its proposer had looked, and all members check what was saved since.
The draft names those of its first step. It is stamped at its last, so it is given up if the clock has come into doubt meanwhile.

Refusing such a batch as too costly would have been simpler. But whether rows are repeats is known only once they have been sifted.

## Cost and test

With 300,000 ids held, 50,000 shuffled repeats gave a longest task of 0.05 to 0.1 s, against 0.3 to 0.45 s before. Their answer took 0.6 s either way. These are three batches for each build, on a busy machine.
Other clients' batches may overtake a large one. If one of those shares an id with it, it is sifted again. Packing 50,000 rejected rows is still one task.
`SavedIdsTest` saves other batches, and passes a checkpoint, between the steps.
