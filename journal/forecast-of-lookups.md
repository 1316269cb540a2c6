# A forecast of which keys need a lookup

**This design was built, collapsed at the full size, and was removed.** 34565ea8 is the build that ran there. 2e2d2b4c is its last form, whose simulator tests were not run to their end. Each figure is of one run.

## The problem
While a successor loads in a storm, [lookups are rationed](rationed-lookups.md) by what a key's news weighs. That seldom picks the matches, so alerts took up to 53 s.

## The options
| option | verdict |
| --- | --- |
| The owner logs a few bits of *room* for each key | Not built. A storm's key has a headroom of about a third, and each of its calls has a chance of about 0.7. So by our reckoning all their 16,000 pushes a second would use their room up. |
| The owner logs whether one more event like the last would be harmless | Not built. It weighs each push twice, all the time. |
| Every coordinator keeps the logged events by key | Built. |

Each coordinator filed the events of the sent blocks in a ring, at an estimated 18 bytes each, within 8% of its heap. Owners also logged what the ceilings of each near key add up to. The last mentions before a takeover brought their pushes along.
A successor weighed a key's news on all that. It parked a key that was clear, without opening it, and looked all others up at once, with up to 256 under way for each shard and class. Lookups could cost half of the scans' bytes, where they had had a sixteenth.

## On one machine
    insitu recovery --sites 30 --phones 100000 --seconds 790 --storm-at 0 --kill 710=active-location \
      --coordinators 9 --cores 8 --slowdown 100 --bandwidth 0.15 --rtt 80,150
    insitu rig --sites 100 --cores 3 --phones 1500000 --seconds 60 --lose 2=s7 --kill 20=active-location --down 100

| build | simulator: late, slowest | rig: late of 240, slowest | rig: the load |
| --- | --- | --- | --- |
| 0.4.0, without the forecast | 111, 5.1 s | not run | not run |
| The forecast counts only while lookups are rationed (5b06199c) | 105, 4.4 s | 36, 6.1 s | 22 s |
| It counts from the start, rounds are fewer, and the snapshots' window shrinks when shards queue (6cbbd1e6) | 76, 4.3 s | 41, 7.9 s | 41 s |

So it gained little in the simulator, whose coordinators were fully busy and queued for up to a second. The rig called both runs too busy. The shrinking window most likely doubled the load, and the queues stayed at 3 s.
In the second simulation **the forecast cleared only about half of the news that it was asked about.** We had guessed that it would clear five sixths of the storm's pushes alone, and built it before we measured that.

## At the full size
One site was cut off throughout. At the storm's peak a coordinator lost 60% of its processor time to its host, and its shards moved. The active location was killed 143 s later.

| | with the forecast | [before](full-size-takeovers.md#the-run), later in a storm and with all sites heard |
| --- | --- | --- |
| a teammate's shards | not loaded after 70 s, and at one owner not after 140 s | 25 to 30 s |
| all shards | at one owner, none loaded after 100 s | 50 to 55 s |
| open keys of an owner | 500,000 to 630,000 | under 210,000 |

- **Keys in doubt were evaluated during the load, and starved it.** Evaluating took half of the shards' time, and loading under a tenth. Queues of 5 to 14 s made the unmoved shards late too.
- **The forecast itself had no bound.** With a checkpoint that was 145 s old, each site's suspects read the ring, for 39% of the shards' time. Forecasts took 36% later on.
- **Lookups were far too many.** One gateway sent 1.3 MB of scans a second, as much as it received.
- The totals cost 31 kB a second, beside 147 for the blocks.

A review also found that a wrong forecast was silent: the rule did not lag, and the key was not listed, even if it had an event at an unheard site. The last form has untested mends for most of that.

## What a next attempt needs
- Rationing works because it puts off *evaluations*, and not only lookups. Keep its sixteenth, and use a forecast only to rank within that.
- Rank by the probability of the logged events. That a key may hit is true of too many.
- Give the forecast a fixed share of the work, and none of a long replay.
- Test it at the storm's peak, with a site away, and with a second takeover during the first.
