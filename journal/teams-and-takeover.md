# Teams, the standby and the beat

## The problem

Once filtering works, records are a small part of the bytes. A beat with nothing in it costs 128 bytes
with its headers and acknowledgement, and a site's records cost about as much in a second. So the
shape of the links decides the total. And a coordinator may fail at any moment, yet 30 million phones'
claims must be back within the 2 s.

## Where keys are judged

| option | links a site | hops a record | |
| --- | --- | --- | --- |
| a link to every coordinator | one for each | 1 | 256 bytes a second for each coordinator |
| one link, relayed to owners elsewhere | 1 | 2.3 with a standby | and a second wide hop in every pull |
| **all active shards in one location** | 1 | 2 with a standby | the hop within the location is free |

The first two were ruled out by this arithmetic and not built. The price of the third is that with
three coordinators only one works, and that a team which loses a member hands over as a whole.

## Takeover

Sending all claims again takes about a second of a 1 Mbit/s link, and then 45 million inserts. A
stateless filter for the meantime is the even split, which floods. So there is a standby. It does not
need to be current, only close: the site's reports are a numbered stream, the standby reads the same
stream up to 20 s behind in large frames, and on a takeover it asks for the rest.

| simulated, 400 sites, last hour | record bytes per 1,000 events: ordinary | storm |
| --- | --- | --- |
| no standby (commit 095a7a4, `-DnoStandby=true`) | 16.3 | 151 |
| **a standby** | 28.5 | 272 |

That is an eighth of all bytes at full size, and we pay it. A site stops feeding the standby while its
own records cost more than half of pushing everything, because two copies would then cost more than
centralizing. A takeover in that state, and under the `central` plan, is correct but slow.

## A takeover in a storm

At full size it made alerts 3.4 s late. The simulator, with one coordinator's share of the storm
([how](coordinator-memory.md)), and real processes showed four causes beside
[the tally](changing-lanes.md):

- **The standby was 20 s behind,** and needed about 1.5 s of its core to catch up. It is now also fed whenever
  256 pushes and limits wait. With 100 sites, each at half the real rate of the storm, it caught up in half
  a second of processor time. At first claims counted too (2c97624), which by our reckoning added 3 bytes
  to 1,000 ordinary events.
- **The next standby fetched its snapshots in that same second.** A large one now waits 4 to 8 s, by the
  site's seat. The price is that a second failure finds a cold standby for that much longer.
- **Snapshots were not paced.** A burst should have been 4,096 notes a beat, but congestion ended it
  before it was counted, and the next began at once. Real sites sent up to 380 kB in a second. Since
  9cfe0d6 they sent 8,100 notes and at most 24 kB a second, in a shorter run whose snapshots were mostly claims.
- **That standby judged each key anew for each of its sites,** for over 18 s of its core, while it also
  serves the log. It now waits until most snapshots are in, and then takes about 7 s, in shorter passes.

On real processes, with 7 sites at the full rate, a storm, a hot number, a site leader's kill and no added
delay, no promise was broken. The slowest alert after the coordinator's kill took 1.9 s. That one run had all
three coordinators on two cores, a seventh of a coordinator's full load, and snapshots still unpaced.

## The beat

An alert must be exact on all events saved up to its `as_of`, so every site must have closed that
time. Closing on demand looks cheaper, but a carrier has two or three alerts a second, and each would
be a round trip to all 400 sites. That is more than a beat, so we did not build it.

All sites beat at the same instants of cluster time. An alert then waits half a beat on average, where
scattered beats would make it wait for the last of 400, which is nearly a whole one.

| beat | bytes a second a site | slowest alert in 20 kills of the log's leader, 80 ms round trips |
| --- | --- | --- |
| **500 ms** | 256 | 1,492 ms |
| 750 ms | 171 | 1,751 ms |
| 1,000 ms | 128 | 1,936 ms |

The bytes are computed, and the delays measured on real processes. At round trips of 150 ms even 500 ms
is too long for that fault (2,354 ms), so it stays the default. `--beat` is there for a deployment with
short round trips.

Requests that can wait are gathered for ten seconds, and their answers ride the next beat. A stream of
reports that names its own keys costs a few bytes more than answers that refer to requests, but the
standby can read it without having seen those.

## The price of a beat

The bytes above are for TCP. Beats have since become [datagrams](datagram-beats.md), at 48 bytes instead of 128.
