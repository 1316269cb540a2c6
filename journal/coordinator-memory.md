# A coordinator's memory

## The problem

A flood of light keys stays under the sites' allowances. A flood of heavy events is pushed, and a
coordinator must keep each for its window and the hour in which a late event may join it. Nothing
bounded that.

We tried it on real processes, with the check of the budget switched off: two sites, three
coordinators, heaps of 128 MB, and 5,000 heavy calls a second from new numbers at one site. The
active coordinator died of `OutOfMemoryError` within 60 s. The standby took over, asked for the same
events, and died within 70 s. The site's own limit set in only at 255,000 events, as an event costs a
site less than it costs a coordinator.

## Options

Only the last was built. The others were reasoned about.

- **Drop sightings and write a gap.** It loses matches, and lets anyone hide a fraud behind a flood.
- **Hand lone sightings back to their site, as claims.** A claim takes a tenth of the memory, but is
  as unbounded, and the rule that an event is sent once would go.
- **Spill to disk.** It moves the bound to the disk, and puts a disk under a core that has none.
- **Backpressure.** What is not saved need not be judged, and senders already handle 429.

## What was built

`Holdings` keeps an estimate for each site and lane, which changes as statements come and expire.
When the sum is over the budget, `Budget` sent a `Throttle` (since replaced by [backpressure](backpressure.md)) to every member of each site that holds
more than the budget divided by the number of sites. Members then refuse new batches for 10 s, and
the coordinator renews that every 2.5 s. Under the budget nothing is sent. A site that is cut off
saves again when the lease ends.

Sites under their share can still fill it while the others wait, so the bound is twice the budget.
That is why the budget is a third of the heap. Max-min shares would spare a large honest site when a
small one floods. But sites that flood one after another could then take the whole, a half, a third
and so on: 6.6 budgets at 400 sites.

With the budget, the same real run got its first 429 after 20 s, at 100,000 events. All three members
refused from then on, and the other site had all of its 80 batches saved. The estimate stayed at
45.8 MB against a budget of 44.7 MB; the active coordinator's live heap was 68 MB, and the idle ones'
27 MB. Two more calls from one of the flood's numbers, at the other site, raised their alert in 0.6 s.

`FloodTest` does this in the simulator, with teams of two. It also sees the refusal end when the flood
has expired, the count return to about nothing, and the alerts equal the reference's.

## What it does not do

- What a site has saved will arrive, budget or not: the backlog of a slow or cut link, and what a new
  rule finds in the cache. Only the sites' own caches bound that.
- A standby is not fed by a site that pushes nearly everything. After a takeover it throttles only once
  it has read a budget's worth of the snapshot, and the site may save meanwhile.
- A flooded site refuses honest events too, for up to 80 minutes. So does any other site that is over
  an equal share, for as long as the total is over the budget.
- Open cases and the alert log are not counted. Nor are claims that a snapshot has voided, which stay
  in the table until their key is touched again.

## Bytes of heap

`HoldingsTest` measures the heap after a collection, around 200,000 statements, with keys of 12
characters.

| | measured | estimated |
| --- | --- | --- |
| a key with one claim | 47 | 52 |
| a key with two claims | 55 | 104 |
| a pushed event, one of a hundred of its key | 216 | 205 |
| an exhibit whose key is seen once | 458 | 456 |

The goal for a key with claims was 100. The estimate charges each claimant for the whole entry. To
charge one would need to know when its claim is voided, which the table learns only later.

The events of a key now share the key's text, which by the objects' sizes saves 56 bytes on each but the
first. A lone sighting is no cheaper. Its exhibit columns can't be dropped, since a late event can still
make it evidence. Packing it into one array, as claims are, would cut it several times, and was not
tried.

In whole simulated runs we compared class histograms with and without the active coordinator. After
100 minutes of 20,000 phones at 40 sites under the three example rules, it held 3.8 MB (estimated:
5.2) on ordinary traffic, and 31.7 MB (33.7) in a storm. Both had stopped growing by minute 90.

A first attempt used the parallel collector's count of used heap, and made the estimate look less than
half of the truth. It also gave 21 MB for 2,000 keys: the method was wrong, not the estimate.

## Processor time in a storm: a miss

The goal is 50,000 watched events a second a core. We wrapped the simulator's calls to `Coordinator`
in readings of the thread's CPU time, less what it spent sending, so codecs and the collector are
left out. The main rule, 40 sites, 100,000 phones, and a storm from the start:

| minutes | pushed events | CPU of the active coordinator | events a core-second |
| --- | --- | --- | --- |
| 10 to 15 | 33,895 | 3.22 s | 10,500 |
| 15 to 20 | 37,794 | 2.63 s | 14,400 |
| 20 to 25 | 40,913 | 2.81 s | 14,600 |

An earlier run, on a busier machine, gave 9,200 to 10,900, and the standby 28,000 to 35,000. The
machine was shared, and the simulated sites ran on the same thread and through the same caches, so a
real coordinator may do better. In a profile, 68% of the samples were in `BudgetFilter.mayHit`, and 52%
in `Tally.distribution`. Phones that hover at the threshold are the ones that cheap bounds can't
settle, and each new event has the distribution worked out afresh.

## The storm at full size

One of eight coordinators owns 187,500 of the storm's phones. We simulated just those, at 400 sites, with
the sites' costs scaled so that they filter as if among twenty times the traffic. The time is the wall
time of the calls to `Coordinator`, on a busy machine, so it includes collections and sending.

Until the phones' fourth calls, that takes a tenth of a core. The peak is the next three minutes, when
some 7,000 events a second arrive and 45 alerts a second go out. It took **0.74 cores**, which leaves no
margin. In a tenth of that load, most of the time went to 24,000 distributions on the finest grid, of about a
hundred events each, for some 850 alerts.

| change | cores at the peak, for a tenth of the phones |
| --- | --- |
| none | 0.054 |
| convolve in place; skip the finest grid before the joint answer; remember the last exact window; visit only sites that have an allowance (ece7c32) | 0.027 |
| shift by a copy, so that the loop is vectorized (48bc2b1) | 0.020 |

The alerts and the statements are the same. At the whole load the second row took 0.23 to 0.40 cores,
depending on what else the machine did, so eight coordinators have a margin of two or more. The last two
rows ran side by side; the first did not. Two trials were dropped without a commit:

- Giving up on the finest grid when unseen events remain saved a little, and pushed 4 to 13% more events.
- Not judging the second half of a span whose first half is ruled out saved a tenth, and can double the
  work for a hot key.

A rush on one number by 100,000 phones was on time in the same simulation. While a site was cut off, every
key was judged twice, once for the pending windows. Now only keys that concern that site are.

## From 3 to 12 coordinators

The aim is three times the capacity. We compared the busiest coordinator's processor time under the same
load, and did not drive either cluster to its limit.

**On real processes** (5eccb74, a quiet machine, the two side by side, seeds 7341 to 7343), `central` pushes
all 32,000 events a second, from a cold start, so few keys are near the threshold:

    export INSITU_NODE_JAVA_OPTIONS="-XX:TieredStopAtLevel=4 -Xmx3g"
    ./insitu cluster up --dir run --sites 8 --plan central --coordinators 12 --rules examples/main-rule.sql
    ./insitu bench --dir run --rate 4000 --warm-up 45 --seconds 35 --seed 7341

| coordinators | the busiest one's cores | all coordinators' cores | promises broken |
| --- | --- | --- | --- |
| 3 | 0.458, 0.449, 0.487 | 0.61, 0.66, 0.67 | 0, 0, 0 |
| 12 | 0.238, 0.286, 0.237 | 1.40, 1.68, 1.49 | 0, **4, 1** |

That is **1.9 times, and 1.6 at worst: a miss.** An idle coordinator takes about 0.07 cores, and without that it
would be 2.3. We put the rest down to the gateways' passing on of three quarters of all events. One core
took about 70,000 pushed events a second, with decoding, TLS and collections.

In two runs of twelve coordinators, alerts named the healthy site s0 as `unheard`. We kept only the last
complaint of each run, and have not found the cause. By their times, both were in the warm-up, when 36 processes
were compiling on 17 cores, and in one of those runs the host withheld processor time.

**Simulated** at efc89a2: `adaptive` in a storm, as above (40 sites, 100,000 phones, seed 7305), minutes 10 to 25,
with 108,654 pushed events. A throwaway timer took the wall time of the calls to `Coordinator`, on a busy machine.

| run | the one of 3 | the busiest of 12 | ratio | the same, with sending | events a core-second, of 3 |
| --- | --- | --- | --- | --- | --- |
| 1 | 10.3 s | 2.8 s | 3.6 | 2.9 | 10,500 |
| 2 | 6.5 s | 2.3 s | 2.8 | 2.5 | 16,700 |

There were only these two runs. Three and twelve coordinators gave the same 611 alerts, which we did not hold
against the reference. The aim of 50,000 events a core-second is still missed.

## The cost of a site, from 40 to 4,000

Simulated: the main rule, ordinary traffic, three coordinators, and 50 phones a site, which make 3.3
events a second. The figures are for each site, over minutes 10 to 20.

| sites | upkeep, bytes a second | records, bytes a second | the active coordinator's CPU, µs a second |
| --- | --- | --- | --- |
| 40 | 378 | 0.25 | 6.8 |
| 400 | 276 | 0.25 | 5.2 |
| 4,000 | 266 | 0.27 | 6.2 |

Upkeep falls because the coordinators' talk among themselves is spread over more sites. Its first five
minutes, with the handshakes, cost 533, 428 and 412.
