# What a claim costs the control thread

## The problem
Under 24 rules a large carrier makes 230,000 first claims a second, and 2 million in a surge. On the rig each took about 2 µs of a coordinator's one control thread, of which the standby's feed had a third.
The profile had no peak. Loops that do next to nothing, such as those that add up credits and bytes, each took 100 ns for a claim.

## The cause
Each of them takes a `Statement` from a list, and asks whether it is a `Statement.OfKey`. Both are interfaces. Java 17 remembers only the last interface that a class was tested for, in one word that all cores share.
So both tests missed, searched, and wrote that word. `Statement.ofKey()` now answers by a virtual call.

## Measured
`benchmarks/run statements control --rules FILE` plays one coordinator of three, with 1,000 sites and 24 rules, and without links or a standby. The time is for each statement that it owns, and includes its work as a gateway.
`statements claims` is the shards' part, with decoding, on 12 million phones. These are single runs on a crowded machine, which differ by a fifth.

| change | µs for a claim |
| --- | --- |
| `ofKey()`, at 230,000 a second | 0.94 to 0.61, of which 0.11 are the polls |
| SipHash reads four characters without a loop, at a million a second | 0.45 to 0.40 |
| In the shards, a short key is hashed by tabulation. A growing table hashes each key about seven times. | 3.4 to 2.6; by the profiles, only about a tenth is due to the change |

So a surge takes about 0.3 of that thread, without the feed. Two more changes came from the rig's profiles, and were not measured again:

- The feed noted every key of a report in a map, in order to name its few pushes. That was 6% of the thread. It now notes only pushed keys.
- Each copy of a shard hashed every site's allowance for every rule, which was 16% while a standby loaded under 200 rules. A run of equal ones is now hashed once. The copy still lists them all.

## What did not work
Searching the buckets of standing claims is a fifth of the shards' time. Fetching the next bucket ahead of time only moved that cost. Testing eight places of a bucket at once gained less than the noise. Both were taken out.

## What is left
- The control thread's time is now mostly the first touch of each statement, and two hashes of its key.
- Each poll still walks the sites, which takes 1% of a core while all are heard.
- A standing claim takes the same heap as before.
