# Seeing a takeover collapse on one machine

A run at 50 sites and 3.75 million phones kept every promise until its active location was killed. Two minutes later 774 matches had no alert,
and the links carried over four times the bytes of `central`. No test on one machine had shown that. The simulator charged nothing for processor time,
its links had no bound, and local clusters have few keys. [`insitu recovery`](../docs/lab.md#recovery-with-many-keys) closes that gap. **All figures here are simulated.**

## The model

It drives the `Site` and `Coordinator` cores as the rest of the simulator does, and knows nothing of how they recover. A world has these limits only if it is given `Hardware`, so no ordeal seed has changed.

**Links.** Each pair of machines has the real `Outbox` for each real `TrafficClass`, so messages are dropped where a node drops them. A connection takes three round trips to open, and the usual
peers keep theirs open. It codes one message at a time. Its window starts at ten segments, grows to the 64 kB of the send buffer, and shrinks while it is idle. A site's connections share its line,
first come, first served, and so do those between two locations. The receiver stops reading where the real `Inbox` does, and a sender that is stuck for 2.5 s gives the connection up.

**Processors.** A coordinator has a control thread and three workers. Liveness costs nothing. The costs come from timing the cores inside the simulator, on a busy machine. A pushed event adds up to about 25 µs
at its gateway and owner, where [real coordinators took 26 to 40](coordinator-capacity.md#pushed-events-a-core-second).

| work | µs |
| --- | --- |
| to encode or decode a message, a statement or request in it, any other record | 15 (a guess), 4, 0.8 |
| to route a message, and a statement or request in it | 5, 1 |
| a poll, and a shard's turn | 10, 10 |
| a statement at its owner | 17 |
| an event at a site, and a record that it sends or gets | 2.6, 5 (a guess) |

The profile can't see work that grows with a backlog. `--measured` charges the polls, messages and turns of coordinators with the processor time that they really take, at the price of runs that differ.

**Left out** are lost packets, pauses of the collector, and the queues of both Raft logs, whose bytes are counted but share no line.

## Scaling down

We kept the sites at full size and took fewer of them. A site's keys, its line and every pace in its code are then real, and so are the bytes that a fault costs it. The coordinators are slowed in proportion.
Taking fewer phones at each of 50 sites would have left headers and paces out of scale.

Our first run showed nothing, as we had forgotten the allowances. With eight sites each has so large a share that it speaks of hardly any key, and a location held 1.7 MB for 600,000 phones.
The allowances are now cut for 50 sites, however many there are.

What a coordinator asks of *every* site about *every* key is still too small at each site, by the same factor as the slowdown. Use `--sites 50` to judge that.

Four sites hid something else. A directory of under 16,384 keys in a shard is sent at once, and a larger one takes five minutes. So a standby stays cold only with over a million keys, and the default is 16 sites.

## The figures of b3b6844

Each is one run, with a `mixed` storm from the start, round trips of 60, 90 and 120 ms, and lines of 1 Mbit/s. No run had a missed or a false alert, named a healthy site, or refused a batch, but none had a `--budget`.
The extra bytes are against the minute before the first fault. The storm was young and still growing, so they are somewhat high, and a mature storm makes every recovery heavier.

| `insitu recovery --storm-at 0` and | late alerts | the slowest | extra MB for a site | bytes back to normal |
| --- | --- | --- | --- | --- |
| `--seconds 390 --kill 120=s3,150=active-first,270=active-location` | **251** | **46 s** | 0.85 for the location | not within 120 s |
| `--sites 4 --seconds 480 --kill 240=active-location --times 5 --down 10` | 5 | 2,281 ms | 1.66 for all five | not within 120 s of the last |
| `--sites 4 --seconds 360 --kill 240=all-coordinators --down 10` | 487 | 38 s | 0.78 | after 110 s |

**The first run is the collapse.** The site's leader and the single coordinator cost at most 1,210 ms. Then the location died, while the directory of the shards that had moved was still incomplete:

| ten seconds up to | 270 | 280 | 290 | 300 | 310 | 320 | 330 | 390 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| wire bytes per 1,000 events | 536 | 7,807 | 2,421 | 1,073 | 748 | 2,864 | 1,001 | 837 |
| the busiest coordinator's load | 4% | 95% | 100% | 100% | 100% | 76% | 13% | 8% |
| alerts | 91 | 5 | 51 | 42 | 44 | 270 | 83 | 77 |

The real run had alerts up to 50 s late, and this one 46 s. **But the simulated cluster recovers, and the real one did not:** no connection timed out here, where over a hundred broke there, and so nothing was missed.
We guess that the reasons are the older storm, and three times as many sites that restate into one link between neighbours. We have not run `--sites 50`.

After the restart of all coordinators, the last match of the outage was alerted 44 s after the log had a leader, and new matches were late for 43 s. Real restarts took 20 to 82 s.
With `--measured` and a restart at second 90, those were 20 s and 19 s. In that run's first ten seconds the load was 68%, where the profile gives 67%, and from second 60 to 90 it was 8 to 12%, where the profile gives 6 to 10%.

At four sites, a site's leader, a follower, the first active coordinator and a standby were each killed and paused three times, for 4 s and 10 s apart. No alert was late, and the slowest after a fault took 1,190 ms.

In 50 minutes of the storm, 8,000 phones took at most 1.0 MB by the coordinators' own estimate. That extends to 3.9 GB for 30 million phones, and a node allows that estimate a third of its heap. It is from four sites, and one size.

The first run has 31 million events, and took 18 minutes of processor time on a machine that was overloaded severalfold. There its threads gained nothing, and we have no time from an idle one.
