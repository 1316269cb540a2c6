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
that a key with over about 30,000 events in one site's window has its new events pushed once its claim is used up.

## What it does not do

- A key whose events all arrive in the same reports as a flood, at one site or at the same several, waits its turn among the flood's keys.
- A new rule reads each key in doubt in one piece. A giant key under a costly predicate can stop its site for seconds, once.
- The load is estimated from at most 32 events of a batch, and claims are not counted in it.
