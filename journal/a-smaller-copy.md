# A smaller copy for a new standby

## The problem
[A new standby copies all keys](copying-a-standby.md). Deflated, that took 200 MB for 10 million phones, which was three quarters of all bytes of a run with a takeover. At the full size it took 860 MB.

## The floor
A piece has about 5,000 keys, drawn by their hashes. Of 10 million dense numbers, a sorted one takes 12.4 bits. Its site takes 8.6, and the start of its claim 7.2 if the claims are of ten minutes. So a standing claim needs 3.5 bytes.
An event needs about 17 bits for its time, 5 for its number, 2 for its site and 16 for its values, which is 5 bytes. Deflate saw none of that, since it finds only repeated bytes.

## Options
We recorded the pieces of one copy on the rig, of 2.4 million phones in a storm, and coded every third: 825,000 keys, of which 60,000 had events or limits. The times are of one thread on a busy machine.

| coding | MB | to encode, s |
| --- | --- | --- |
| packed, as in the heap | 30.8 | |
| deflated at level 1, as before | 16.8 | 0.7 |
| **field by field, with the links' range coder** | **6.1** | 1.7 |
| the same, with a model of numbers that asks half as many questions (a556edfe) | 6.4 | 1.3 |

A key with only standing claims now takes 3.75 bytes. We kept the smaller and simpler one. It costs the active team about 1.2 µs more for each key, or 12 s of processor time for 10 million phones, spread over the copy by its pace.
We did not build columns with Huffman codes. They should be several times as fast, but most of a key's 15 fields are nearly constant, and such a code spends a bit on each.

The model reads the packed bytes, and makes no objects (`Recoder`). Both ends write the key again from what was coded, and if that differs from the original, the original follows. So a change of the packed form costs only bytes
until the model follows it, and `PackedKeyModelTest` notices that by the sizes.

With keys so small, the marks had become an eighth of a copy. Each has 400 cursors of six bytes, which now go as differences.

On the rig, with 2.4 million phones, a whole copy then took 21 MB. The recorded one had taken about 53 with its marks. We have not timed a takeover with and without the dearer coding on idle cores.

## What is left
- The keys with events are over half of the copy, and the standby's own log has nearly all of those events. It files them by site and time, so it would need an index by key of ten minutes of all sites.
- A piece has only a few events of each site to foresee their numbers by. A model that lasted for a shard's whole copy would save about a byte an event, but each piece would then depend on all before it.
- After days, the start of a standing claim takes 15 bits, though no window reaches back to it. Owners could forget it.
