# Late turns of the shards made each other later

An independent tester found that a flood of alerts delayed a few others to 2.7 s on eight cores. On four, the same flood delayed them by over 30 s, more and more as it went on.

## Cause
A key waits for a turn of every other busy shard. Each beat and each tick has a shard look at all its open keys, and earns it that much more work for its next turn.
A shard that had waited for six of them did all six, and earned six times. So a slow round of the 64 shards made the next one slower, and with 20,000 open keys a round took seconds.

Keys of the flood also got into the queue of the keys that come in short reports, whenever the answer to their pull came in a short report that closed a beat.

## Fix
A turn does each chore once, however many beats and ticks have passed (`ShardProcessor`, `Shard.tick`). An answer's ceiling leaves a key in the flood's queue (`LaneState`).

## Test
`FloodedShardTest`. On real processes and four cores, the other alerts then took 1 to 4 s during the flood, and 6 s at its start, when the sites' threads got a sixth of a core each. Each figure is of one run.

## Cost
A coordinator whose turns are over a second apart sheds expired keys and resumes parked ones more slowly.
