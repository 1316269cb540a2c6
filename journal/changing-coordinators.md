# Adding and removing coordinators

Shards already moved by themselves, but every node read the list of coordinators once, at its start. Three things
followed from that list: a shard's order of preferred owners, a site's gateways, and who votes in the alert log. Each
depended on the size of a team, so two nodes with different lists would have disagreed on all of them. Two members could
each have left a shard to the other. This was found by reading the code.

## Where the list is kept

We could have put it into the coordinators' log, and sent it to the sites with the catalog. Everyone would then learn of
changes in one order, but still not at one time, and a node needs addresses before it can reach the log. Moved machines
already came from `deployment.json`, which nodes read again when it changes. So the list comes from there too. The log
was not tried.

What makes this safe is that no decision depends on the list. Each coordinator has a seat, and tells it in its heartbeats,
along with whether it drains. Owners and gateways follow from the heartbeats alone. The list says only whose links are
accepted, and which links are kept open. The voters are written down once.

## The order of preference

For each shard the seats have one fixed order, whichever of them are taken.

| how the orders are made | result |
| --- | --- |
| by a hash of shard and name | not built; by estimate the fullest of four members would own about 20 shards, not 16 |
| each new seat takes every place in turn | short, and good up to seven members; at 8, 12 and 16, some were 2 to 5 shards off their share |
| each new seat takes first places from the fullest, and the lower places in turn | within two shards of its share at each size tried, up to 16; kept |

A team with empty seats is less even, as after a death, so a new member gets the first free seat.

## What went wrong

- A location counted as unable to serve once some site had neither of its two gateways. Members that were listed and
  not yet started would have stopped every location. Now any member can be a gateway, over a link made on demand. A location
  yields only if it has lost two members that were at work, and only to one that has not.
- A draining member in a team of two stayed the standby of the other, and so was never drained. The simulated test passed, because
  it did not check that the removal ended. A real cluster showed it.
- On real processes, adding a member made another location take over, once in each of two runs of five additions. A member that had
  just started heard no neighbour yet, took itself for the location's speaker, and told the others that nobody there was fit.
  A restart could have done the same. Now only a fit member begins to speak.

## What was measured

A local cluster of four sites at round trips of 80 ms took a storm on a busy machine, while five coordinators were added
and three removed. Every answer was checked against the reference.

| run | events | records in the alert log | slowest alert | promises broken | needless takeovers |
| --- | --- | --- | --- | --- | --- |
| first; the second removal hung | 492,454 | 1,148 | 1,214 ms | 0 | 1 |
| after the fix to draining | 503,699 | 1,389 | 923 ms | 0 | 1 |
| after the fix to speaking | 476,343 | 946 | 1,130 ms | 0 | 0 |

In the last run a new member had its share about a second after it joined its team, and a removal took
about 7 s in all. The shards were small: a copy takes up to five minutes when they are large.

`MembershipTest` checks in the simulator that only the one member's shards move, that nothing is fetched, and that alerts stay on
time if the sites, or the other locations, never get the new file. A quarter of the ordeal's seeds add and remove
coordinators during their faults, and give each machine the file up to 3 s late.

It remains the operator's duty to copy the file before starting the new member. A neighbour with an old file refuses its
link, and each then takes the other for dead. In one simulated run of that, every alert was still on time.
