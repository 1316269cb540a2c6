# One store for a coordinator's keys

## The problem
A key can be an object, packed, spilled, parked, paged or paused. Each form came with a fix, and has its own limits: two scratch disks with two rules for their room, two counts of the heap,
six tiers of parking, and timers for paused and for decided floods. The aim was one write-back cache over RocksDB, in which a coordinator whose disk is full gives up its shards, and 2,000 lines less.

**We built most of that, and took it back, since it weakened a promise.** What is left of it is three tiers of parking in place of six, at three shares of the budget.

## What was tried

| design | commit | result |
| --- | --- | --- |
| Pages lie in RocksDB too. No key is paused, and a decided flood is paged like any cold key. The shards go whenever a key fits nowhere. | e25e6dd9 | With all three disks full, the locations took turns for as long as the flood's windows lasted. One simulation of 70 minutes did not end in 100 s. At full size each turn would be a load of all keys. |
| The shards go once for each time that a disk fills. An owner that gets them back stops gathering that flood. | 79c3c5d2 | That simulation took 22 s, and other keys' alerts were on time at three sites. It had about 240 lines less in the coordinator, and 125 in the server. |
| **Paused keys, as before** | | Kept. |

The second is better while only some disks are full: another coordinator gives the flood its verdict, where a paused key waits for room. It is worse in three ways when all are:

- A later, separate match of the flooded key waits behind the flood, for up to an hour. A paused key's comes within 2 s.
- Floods that would fit the heap one at a time are no longer tried in turn.
- One key causes a takeover at every coordinator.

Our mistake was to call that an acceptable limit, and to change the tests so that one disk had room. An independent tester compared them with the release's, and they are back as they were.
Giving up the shards *beside* the pause would have both gains, and more code than either.

## What was not tried
- **Parking** is the write-back of an open key. Without it the open keys need a bound of their own, and refusing reports is none: keys that wait for a cut-off site are freed only by that site's return.
  Most of its code tells the pending list and the lag what a parked key waits for.
- **Pages** are what lets a key that is larger than the heap get an exact verdict.
- **Packed keys** are the cache. A read of RocksDB costs more than twice what a whole claim does.

These three are reasoning, and no results.
