# Refusing work before it is acknowledged

**The problem.** An alert is due 2 s after the acknowledgement, and a site acknowledged whatever it could save. It saves
hundreds of thousands of events a second, but a cold coordinator on two cores decides some thousands of matches. So 120,000
matches at once delayed every other alert by half a minute. The only brake was a coordinator's memory, and it stopped the whole site.

## The design

A member samples each batch (`LoadEstimator`) for two loads: the work of its filter, and the events that will be pushed. Each
load has a model of a fair queue (`FairQueue`). A batch is admitted if at most a second's work would be served ahead of it
there, so a light source always passes. Charges travel in the site's log, so all members count alike. The queue's rate
follows the coordinator (`OverloadDetector`): it is cut when reports, keys or alerts wait, and raised while the coordinator confirms.

| option | |
| --- | --- |
| feedback alone | not built: the whole flood is acknowledged before the first report arrives |
| a fixed rate for each source | not built: too low for a large cluster or too high for a small one, and a new name escapes it |
| credits from the coordinator | not built: they cost bytes on every beat, and a site that is cut off gets none |
| an estimate, with a rate that rises in silence | e02d54a. Silence also means a takeover, so the rate rose just when it should have fallen |
| **the same, rising only when confirmed** | 4854c6d. A site under 1,500 statements a second is told nothing |

## What real processes found

Three sites, with 120,000 matches of a pattern sent as fast as they were taken, and an ordinary fraud twice a second. The machine was
shared and two to four times overloaded. Each row is one run, so only the large steps mean anything.

| change, each on top of the last | slowest ordinary alert |
| --- | --- |
| admission alone (ceb7ec9) | 16 to 35 s |
| large messages coded off the link thread, and shorter reports (4854c6d) | 7 and 27 s |
| the site cuts its own rate | 8 and 10 s (84,000 matches) |
| keys from short reports take turns with the flood's | 5 s (84,000), and 2.1 s (60,000) |

Our first guess was that admission would be enough. But a cold range coder took up to 130 ms for one report, on the thread that also
carries heartbeats. The coordinator was taken for dead, and each successor met the same backlog. Our second mistake was to have the
coordinator name a floor of half the statements that it had received. One admitted event makes several statements, so the floor lay
above the limit and nothing was ever cut. Last, even an admitted batch is 3,000 keys in a queue, and an ordinary key waited behind them twice.

## A giant key at its site

A site keeps no weights, so it reads a key's events again when a bound is passed or a pull comes. For 133,000 events of one key that
stopped the site for seconds. Cutting the answers into rounds of 8,192 events made it worse, as every round read them all: ordinary
alerts took 7.5 s. Now such a key is never added up again (`GiantKey`), and they took 1.2 s, though on a quieter machine. The price is
that a key with over about 30,000 events in one site's window has its new events pushed once its claim is used up, or [left at the site](flooding-keys.md) if they are many.

## When is the filter late?

At first the filter's rate was cut whenever a report was filed 250 ms after its beat, which [held a site with a core for each member to about 100,000 events a second](replication-library.md).
We guessed that a longer limit would cure that, but it only helped. These are runs of `benchmarks/one-site 2g RATE 62` on a quiet machine, four side by side.
The share is of the whole run, most of which is its warm-up, and the sender does not retry.

| the rate is cut when a report is late by | refused at 150,000 a second | at 250,000 | acknowledgement p99 at 250,000 |
| --- | --- | --- | --- |
| 500 ms (fa09714) | 9 and 14% | 42 and 48% | 0.4 and 0.9 s |
| **500 ms, but for cheap events 1 s** (c64d1eb) | 0, 0 and 9% | 30, 34 and 37% | 0.5 to 2.9 s |
| never | not run | none | 0.7 to 5.3 s |

At 400,000 a second (for 52 s), c64d1eb refused 43 and 44%, with a p99 of 17 and 18 s, and a third run did not finish. So a site still saves less than it could without this limit.
We keep the limit, since a report that is over a second late leaves its alerts no time. A member at 250,000 a second fills its core, and these runs check no alerts.

## A cold coordinator

Ordinary traffic seldom reaches an alert, so the first flood met code that had never run, and ordinary alerts took 2.6 to 3.6 s. A coordinator now finds
some thousands of made-up matches in the background when it starts (`WarmupCluster`), which costs about 5 s of a core and as much in the compiler.
In six floods on a busy machine the slowest ordinary alert then took 1.0 to 1.3 s. But in two of three floods with other clusters starting beside them it took 3.4 and 5.1 s,
and healthy sites were briefly unheard. More pushed events in the sites' own warm-up gained nothing (1.1 to 2.2 s in six floods), and were not kept.

At c64d1eb we ran each of eight attacks once at its usual size and once at twice that, on three sites, and then killed and restarted all nodes. They were a key just under its threshold,
a giant key, a huge sum, a wide predicate, forty new rules, a flood of matches, idle connections and stalled uploads. No node died and no ordinary alert took over 2 s.
Up to five clusters ran side by side on 32 cores, at a load average of 14 to 33.
That build accepted events up to 5 s over the hour, which the first attack needs at twice its size. We took that back, since the promise is to refuse them.

## Memory is not a rate

A coordinator that was over its memory budget at first only cut the site's rate, to 25 pushes a second, and to none at 1.5 times the budget. The 25 were meant for
light sources. But a fair queue gives a flood all that the others leave, and what it pushes stays for over an hour. In `FloodTest` the flood took the whole
reserve (258,806 bytes at a budget of 170,000), after which light sources were refused as well.

| option | |
| --- | --- |
| no rate at all above the budget | not built: it stops the light sources too |
| a smaller reserve | not built: the flood only fills it sooner |
| refuse the sources with the largest part of the site's pushes | not built: a quiet site's only source has all of them, and a flood under ever new names makes the light source the largest |
| **a leaky bucket for each source, which stops leaking while the source is refused** (`HeavySources`) | the flood stops within a tenth of the budget, and the light source goes on |

A source is heavy once it has pushed 1,000 events more than 10 a second allow. That rate lies well under the 25, so that a flood which begins during a shortage
becomes heavy too. The refusal lasts for 10 s after a coordinator's last word, which outlasts a takeover and still frees a site that is cut off.

## What it does not do

- A key whose events all arrive in the same reports as a flood, at one site or at the same several, waits its turn among the flood's keys.
- The load is estimated from at most 32 events of a batch, and claims are not counted in it.
