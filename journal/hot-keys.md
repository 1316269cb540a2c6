# Hot keys

A number that 100,000 phones dial belongs to one coordinator, whose core is one thread. Its events
must not swamp the links, and judging it must not hold up other keys.

## The design

- **Pull only what the answer needs.** More events never lower a probability. Once the known ones give
  1 − 1e-10 the rest can't matter, so where much is unseen an `Inquiry` asks each site for a quota.
- **Rest.** While an alert stands under `QUIET`, `Judge.rest` frees the sites of all limits on the key.
  Tidying and resting once shared a timer, which delayed that request by 20 s: simulated at 400 sites,
  38,000 events were pushed instead of 7,500.
- **Rule out spans, not windows.** `Windows` bisects the window ends, and judges the union of a span's
  windows. A hearing takes some tens of evaluations, not one for each event.

[The scenario](../lab/src/test/scenarios/hot-key.txt) shows the messages. A key is not split among
coordinators, as the figures below did not call for it.

## What real processes found

The simulator does not charge for processor time, and called the alert for 50,000 callers on time. On
real processes (88997f3, and again 53513fd) the owner's core stalled for seconds: 43 and 56 promises
were broken, and alerts came up to 12.7 and 17.0 s late. The machine was overloaded too, but a timer in
the simulator showed the cause: ten hearings of about 60 evaluations, each hashing up to 65,000 callers.

| cure, each on top of the last | those hearings, in the simulator's process | on real processes |
| --- | --- | --- |
| none | 8.7 s | as above |
| `Crowd` reads each event once a hearing | 2.5 s | not run |
| a bound from moments in place of a convolution, far under the threshold (both aa5075b) | 1.0 s | only the hot alert late, at 2.2 s |
| a rush is pulled whole (5e38579) | 0.2 s, in one hearing | none late |

The last was the real mistake. Dealing ever lower ceilings put off half of the events until the alert
was due, and then took several round trips. Now a key with over 2,048 known events and a quarter of a
hit is pulled at its next doubt. The simulated latency fell from 1,300 to 440 ms. The price is that a
large number that never reaches its threshold sends all of its events.

## Measured

At f3664c1, with the three example rules, and `hot_number`'s threshold edited for 50,000:

    ./insitu cluster up --dir run --sites 5 --coordinators 8 --rules examples/rules.sql
    ./insitu bench --dir run --rate 1400 --scenario hot --frauds 60 --warm-up 45 --onset 85 --seconds 142

All 23 nodes shared seven cores of a busy machine with the simmering cluster below, and so ran without
the optimizing compiler. A throwaway line in `Feed` logged the number's events as they were sent. Every
alert was held against the reference, and no promise was broken.

| callers needed | alerts timed | slowest of all, the hot one included | its events that crossed | sent live | with the standby's copy |
| --- | --- | --- | --- | --- | --- |
| 5,000, run 1 | 432 | 896 ms | 7,847 | 7,847 | 15,694 |
| 5,000, run 2 | 431 | 912 ms | 7,799 | 7,799 | 15,598 |
| 50,000, run 1 | 429 | 1,162 ms | 65,943 | 119,753 | 185,696 |
| 50,000, run 2 | 432 | 1,778 ms | 67,063 | 119,919 | 186,982 |

The aim for 5,000 callers was at most 15,000 events. It is met for distinct events, and missed by 5%
if the standby's copy counts. For 50,000, some 53,000 events were sent live a second time, though no
team took over. A repeat at f3664c1 that also logged subscriptions showed why. The rush's pull is answered by
one report of 4,096 events. When that was overdue, the gateway thought the site silent and probed by both
detours at once. Each probe is a subscription from the gateway's cursor, so the site sent the report twice
more: 117,410 sendings for 66,685 events. Repeats are dropped, so this costs only bytes. One run at e9b657d
sent each of 66,073 events once, as no probe fell on that report. A gateway still probes that way, so it can recur.

The cores that each coordinator used in the minute of the rush, less those in the 40 s before:

| callers needed | c0 | c1 | c2 | c3 | c4 | c5 | c6 | c7 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000, run 1 | −0.004 | −0.006 | −0.009 | −0.000 | −0.002 | −0.004 | +0.001 | −0.001 |
| 5,000, run 2 | +0.000 | −0.004 | +0.001 | +0.001 | −0.003 | +0.008 | +0.002 | −0.001 |
| 50,000, run 1 | +0.016 | +0.010 | +0.004 | +0.014 | +0.010 | +0.003 | +0.058 | +0.016 |
| 50,000, run 2 | −0.008 | −0.013 | −0.006 | +0.001 | −0.005 | +0.054 | +0.004 | −0.007 |

Before the rush each used 0.03 to 0.09 cores, and that drifts by 0.02. So over the minute the key adds
under a tenth of a core to any. It is not even: for 50,000 the owner used 0.33 cores in the ten seconds
around the alert.

**A simmering number** built up for ten minutes and then stayed just under 5,000 callers for ten more
(4 sites, 8 coordinators; `--rate 300 --scenario simmer --onset 0 --frauds 30 --warm-up 600 --seconds 610`).
The traffic is made for a probability near 0.7; its status read 0.38 a few seconds after the calls had
stopped. It raised no alert. The 1,126 others of the second ten minutes took at most 869 ms, and its owner
used 0.01 cores more than an idle teammate. All of its 12,650 events crossed, and again to the standby.
Simmering under 50,000 was not tried.
