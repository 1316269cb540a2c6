# Evidence that shows each step of a pattern

In the demo, 36 of 40 alerts of `probe_then_pump` lacked the probe, and the console showed 0.0% under an alert of 84%.
Evidence was chosen by weight, and a pattern's filter weighs only one step. That went wrong twice. A site sent the light probe
with only the columns that evaluation reads, so it could not be shown, and a coordinator preferred any eight pumps to it.

## The options

We did not build or measure the first two.

- **Send every event of a pattern whole.** This is simple, but the `central` plan and sites that have given up filtering would pay for it on each event.
- **Let the coordinator ask for exactly the events of a match.** This is exact, but it needs a new request and adds a round trip to most alerts.
- **Send whole the likeliest events of each step, once a key is pulled or watched.** We chose this. It adds no message in the usual case, and costs nothing until a match is near.

A site sends up to eight events for each step. A coordinator that has decided a hit checks whether the events that it can show are a hit by
themselves. If not, it pulls once for more, as it already did for aggregates. It then takes away the events that the probability
misses least (`PatternEvidence`), and shows eight, or one for each step of a longer pattern. The search uses the rule's own evaluator,
so it also serves `PERMUTE` and comparisons between steps.

One simulated storm of eight sites and 15 minutes gave these figures, before and after:

| traffic | pattern alerts that show the probe | record bytes | slowest alert |
| --- | --- | --- | --- |
| 600 phones, 2% of them frauds | 3 of 35, and now 35 of 35 | 35,801, and now 42,127 | 775 ms in both |
| 1,500 phones, no planted frauds | | 23,882, and now 23,887 | 771 ms, and now 791 ms |

So a pattern alert costs about 180 bytes more, with the copies of its record in the alert log.

## What is still missed

- If one site holds more than eight events for a step, its likeliest may be in the wrong order. [That has since been mended](missing-step-in-evidence.md).
- All of the evidence's values must fit in 4 kB. [A step is now shown whatever its size](large-events-in-evidence.md).

The 0.0% had a second cause: eight of a number's 5,000 callers also prove nothing by themselves. The console now marks such figures as lower bounds,
and leaves out those that round to nothing.
