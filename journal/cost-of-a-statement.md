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
So a key that kept its distance from the threshold could take many light events with no evaluation. The evaluators would have to return their bounds, and every other statement would void the distance.

## A second round: the distance from a hit

We logged every evaluation of four minutes of the storm, on 20,000 phones. 4,042 pushed events caused 4,080. Nine in ten were of keys with under 16 events, each of which is heavy,
so a kept distance would not have spared them. They needed a cheaper test, and the few large keys needed the distance.

| change | what it gained by itself |
| --- | --- |
| One bound on the union of the reopened windows, on a grid of 64 and then 512 cells (`RoughTally`). A key with over 32 events keeps its headroom (`Distance`). A key that is ruled out is never opened. | 4,080 evaluations fell to 417. |
| Events are packed newest first, and unpacked only as far as a window reaches. | Not measured apart. Unpacking and packing are still 4% of the whole. |
| An evaluation remembers each window's envelope, as its corners, so trying another level or other unheard sites costs no convolution. | Not measured apart. It is for pulls and pending windows, which were 12% of the shards' time at a real storm's peak, and are rare in this benchmark. |
| The rough convolution is vectorized. | About 10% of the samples fell to 6%, in two profiles of different sizes. |
| Demands that each nearly suffice are ruled out together on a coarse grid. A rush is evaluated in parts that double, also while a site is away. The heap is counted by site only after it has moved by 1%. | Not measured apart. |

Old is 13a6be9d and new is f2e96248, which also logs events in place of marks, so not all of the gain is from these changes. They ran in turn, three times each, on 32 cores, with six benchmarks at once.
Only the first storm was profiled. Old and new wrote equally many records.

| µs for each | old | new | aim |
| --- | --- | --- | --- |
| claim | 2.4, **2.5**, 2.6 | 2.1, **2.2**, 2.8 | 2: missed, and the ranges overlap |
| with a site away | 2.6, **2.7**, 2.9 | 2.4, **2.5**, 3.2 | a fifth more: met, at 15% |
| pushed event | 59, **61**, 68 | 34, **39**, 41 | 20: missed |
| with a site away | 79, **79**, 82 | 44, **49**, 49 | a fifth more: missed, at 27% |
| pushed event of a new storm | 52, **52**, 54 | 39, **43**, 43 | 20: missed |
| with a site away | 72, **77**, 80 | 51, **52**, 56 | a fifth more: missed, at 22% |

So half of the gain on the profiled storm did not carry over to the new one. The heap is unchanged: 105 and 139 MB by the owner's estimate, which is 3.4 and 4.4 GB for 30 million phones.

**On the rig,** one run of f2e96248 on 15 cores had full windows, with `--cores 2 --lose 2=s7 --hot-at 10 --halve 45=165 --seconds 235`. No healthy site was named.
The cut and the hot number took 1.6 to 1.9 of the two cores. Three alerts were late outside the halving, by up to 0.9 s, and the pending list took over 1 s just after the cut.
On one core, alerts took up to 5.1 s and the list 8.9 s, and 61,000 batches were refused in the run. Alerts were on time again within 5 s of the core's return.
The rig's own lag reached 17 s in that overload, so it called the machine too busy. We suspect the refused batches, but did not prove it. The old build's run beside it gave no result.

**Wrong guesses.** We took the hot number for the cause of the saturation. In the simulator's process, all its evaluations together take 0.5 s, or 0.9 s with a site away.
We also took the distance to be all that large keys need. One key had two thirds of the remaining work, and only both of its demands together ruled it out, which a headroom of one total can't show.

**What is left,** by a profile with a site away, just before the joint grid: exact evaluation 43%, weighing 19%, finding, unpacking and packing 8%, logging 5%, decoding 5%, expiry 5% and listing 4%.
Most of that evaluation searches twenty minutes of a large key's windows again after a pull has brought old events. A pull lowers the ceilings over those windows, so nearly all of them were ruled out before. Proving that would spare the search.
