# One batch of repeats held up its member for a second

It was a known issue, from the timings of [record identity](record-identity.md). A batch was sifted in one task, and a repeat in random order takes about 25 µs. So 50,000 of them stopped the member's saves and reports.

## Fix

An `EntryDraft` sifts 1,024 rows in a task. Nothing in the log had to change: an entry already names the event and the checkpoint from which its proposer had looked, and all members check what was saved since.
The draft names those of its first step. It is stamped at its last, so it is given up if the clock has come into doubt meanwhile.

Refusing such a batch as too costly would have been simpler. But whether rows are repeats is known only once they have been sifted.

## Cost and test

Other clients' batches may overtake a large one. If one of those shares an id with it, it is sifted again. Packing 50,000 rejected rows is still one task.
`SavedIdsTest` saves other batches, and passes a checkpoint, between the steps.
