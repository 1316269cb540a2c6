# One store for a coordinator's keys

## The problem
A key could be an object, packed, spilled, parked, paged or paused. Each form had come with a fix, and had its own limits: two scratch disks with two rules for their room, two counts of the heap,
six tiers of parking, and timers for paused and for decided floods. The aim was one write-back cache over RocksDB, and 2,000 lines less.

## What was done

| before | now |
| --- | --- |
| Pages lay in a file with its own allocator and checksums, and keys in RocksDB. | Both lie in RocksDB. |
| A key that met a full disk was paused, kept a sample of its events, and had its later windows evaluated apart. It was retried under a reservation. | Its events are dropped, and the coordinator gives up its shards. |
| A decided flood lost its events after a minute. | It is paged when the heap is short, like any cold key. |
| Six tiers of parking, at six shares of the budget. | Three tiers, at three shares. |
| Large keys went by a second count of the heap, which was corrected between its updates. | One count. |

A full disk used to leave a large key without a verdict, although the other coordinators had room. Now one of those gives it.

## When every disk is full
The first form gave the shards up each time that a key fitted nowhere (e25e6dd9). With all three disks full, the locations then took turns for as long as the flood's windows lasted.
Other alerts stayed on time in a simulation of three sites, but one test of 70 simulated minutes did not end in 100 s, and takes 22 s now. At full size each turn would be a load of all keys.

So the shards go once for each time that a disk fills up. An owner that gets them back stops gathering that flood. This is a flag and three tests of it, in place of the pause.
It is weaker than the pause in two ways, both only while no coordinator has room. A later match of the flooded key itself waits behind the flood. And floods that would fit the heap one at a time are no longer tried in turn.

## What stays, and why
The aim of 2,000 lines is missed by far: about 400 went from the coordinator, and 150 from the server.

- **Parking** is the write-back of an open key. Without it the open keys need a bound of their own, and refusing reports is none: keys that wait for a cut-off site are freed only by that site's return.
  With 40 sites away in a storm, we estimate 600,000 such keys at some kilobytes each. Most of its code tells the pending list and the lag what a parked key waits for.
- **Pages** are what lets a key that is larger than the heap get an exact verdict.
- **Packed keys** are the cache. A read of RocksDB costs more than twice what a whole claim does.

These three are reasoning. We built no rival to them.
