# What a statement costs its owner

## The problem
At 400 sites the coordinators fell behind with no fault. Two causes lay in the handling of statements. While a site was unheard, every claim read RocksDB.
And every tick walked all keys that were objects, with their events, to estimate the heap. The aims were 2 µs for a claim, 20 µs for a pushed event after 30 minutes,
no more than a fifth on top while a site is away, and 12 GB of heap for a location in a storm.

## The method
`benchmarks/run statements` plays 400 sites' reports to one owner, from their bytes on the links to RocksDB, and divides the whole process's processor time.
The storm is what real sites told a real coordinator on the simulator: `mixed`, 20,000 phones, the three example rules, copied to more phones. So its keys are uneven:
most have eight events in a window, and the busiest has 500. The cost of a pushed event includes the claims, limits and expiry that go with it, and minutes 28 to 32 count.
The benchmark routes statements itself, so the control thread is not in it. Nor does it check alerts against the reference; old and new wrote equally many records.

Its first version was wrong twice. Pulls that the recording had no answer for were repeated for ever, which made 174 µs of about 100.
And 64 shards for a small population charged each statement with a shard's fixed work. It now has one shard for every 470,000 phones, as at full size.

## The result
Old and new ran in turn, three times each, on a virtual machine with 32 cores: 8 million phones for claims, and 940,000 for the storm. Old is the release after its packages were moved.
Four benchmarks ran at once. Beside the new ones, a real cluster also kept 16 cores busy, so the comparison favours the old.

| µs for each | old | new | aim |
| --- | --- | --- | --- |
| claim | 8.2, **8.7**, 8.9 | 2.4, **2.5**, 2.5 | 2: missed |
| with a site away | 14.6, **14.6**, 16.0 | 2.6, **2.7**, 2.8 | a fifth more: met, at 11% |
| pushed event | 84, **90**, 95 | 57, **61**, 61 | 20: missed |
| with a site away | 160, **166**, 185 | 78, **78**, 82 | a fifth more: missed, at 29% |

After 80 minutes of the storm, in one run, a pushed event cost 60 µs. The owner's estimate of its heap was 109 MB, and 170 MB were live, the links' models included.
Scaled to 30 million phones, that is 3.5 GB and at most 5.4 GB. A location then refuses nothing with 9 GB. That is an extrapolation, from copies of 20,000 phones.

## What each change gained by itself
These are medians of three, each against the build before, with 9 to 13 benchmarks running at once, and still with 64 shards: 5 million phones for claims, and 300,000 for the storm.
The storm's runs differed by a tenth or more, so its smaller steps are noise.

| change | claim, µs | pushed event, µs |
| --- | --- | --- |
| before | 7.6; away 14.0 | 107 |
| A Bloom filter of the keys that unheard sites have sent (`SentKeys`) | away 7.5 | not run |
| Short keys side by side in one array (`PackedPart`), a key hashed once, and the heap counted as keys change (`KeyObjects`); these were not measured apart | 3.9 | 97 |
| A first push does not look for its mark in the store, but gets [more marks](sent-events-hold-every-rule.md) | | 98 |
| A ring and a Bloom filter for a link's recent texts | 2.7 | 100 |
| One pass over a band's page for each event | | no change; 330 to 260 µs for one window of 500 events, in two noisy runs |
| Sites with the same allowance are one term (`Unseen`); run with `--allowances` on 100,000 phones | | 279 to 211 |
| A crowd of sites is known to be enough without its distribution; the same load, one run on a busy machine | | 140 |
| Marks are appended without a read | | see below |
| A batch's cache misses overlap (`StatementPrefetcher`); two runs side by side | 2.3 to 2.0, and 2.8 to 2.6 | not run |

The collector took 37% of an old claim. Each key was an array of its own, and storing it in an old table dirtied a card. That, and not the hashing, was the largest part.

Nearly all rows of marks are on disk at full size, which the benchmark's store is too small to show. So we wrote 8 million marks to 3.3 million rows of a bare RocksDB, once each way, on a busy machine:

| µs for a mark | on the log's thread | in the process | MB on disk |
| --- | --- | --- | --- |
| read, join and write, as before | 11.7 | 13.6 | 91 |
| one `multiGet` for each entry, and a filter on the memtable | 10.1 | 12.5 | 79 |
| the same without compression | 7.6 | 9.6 | 129 |
| **append with a merge operator** | 2.7 | 5.6 | 103 |
| a row for each mark | 2.1 | 4.4 | 151 |

A row for each mark would turn every read into a scan, and let a busy key grow without bound. With appends, a row that was written lately is still read and joined, so it stays short. They need data format 9.

## What did not work
- **A filter on the key alone.** With 190 sites unheard most keys of a storm passed it, and each then read the rows of all 190. The filter now also holds each key with its site.
- **Huge pages** changed nothing. The compiler's usual inlining gains about a tenth on both costs, but we left it off, as it slows the compiling after a takeover.
- **A larger young generation.** G1 can't meet its 30 ms in a storm, and shrinks the young generation to its floor. With a floor of 20%, one run on the rig paused for 3.2 s in 40 where another had 5.0, but once for 351 ms. Its cores were disturbed, so that settles nothing.
- **One RocksDB batch for each log entry** was not built. An entry of marks has one command already, and an alert must read what the one before it wrote.

## The roofline, and what is left
A claim needs some tens of binary decisions of the range coder, two hashes and two overlapped cache misses: about 0.5 µs. Decoding is now a third of its cost, and the rest is spread thinly.

A pushed event can't reach the 2 µs that we had estimated while its mark alone takes 5. Its 60 µs are about: evaluation 30, unpacking, weighing and packing 14, marks 6, and 2 or 3 each for
the key's alerts, expiry and decoding. We had guessed that repacking mattered most, but appending to a packed key would save about 3 µs, and was not built.

Two thirds of the evaluation go to the few keys with hundreds of events in a window, which are weighed anew for each light one. An event raises a probability by at most its own chance.
So a key that kept its distance from the threshold could take many light events with no evaluation. The evaluators would have to return their bounds, and every other statement would void the distance. That is the next step.
