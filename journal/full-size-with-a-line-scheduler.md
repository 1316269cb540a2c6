# The full size, with a line scheduler

[The last run](full-size-on-limited-lines.md#the-run) made 868 alerts late when a cut site returned. The simulator now keeps such alerts on time, but it has a twelfth of the keys at most, and no real socket buffers.
So we ask many machines:

1. Do other alerts stay on time when a site returns from a cut of a whole window, in a storm?
2. How late are alerts when a coordinator, and then the whole active location, dies in the storm's second window?
3. What does the storm cost on the wire, now that requests are gathered and the log is coded anew?

Sites of one member can answer all three, so the first run is a probe.

Two were made, for 107 and 166 core-hours. Each had 2 million events a second, ten sites on a machine of 8 virtual cores, lines of 1 Mbit/s, packets of 1,500 bytes, and three locations of three coordinators.
One site was cut off from about second 50.

    ./insitu field run $HERE --start … --seed 31 --storm mixed --storm-at 20 --hot-at 5000 --seconds 980 --frauds 300 \
      --kill 800=active-last --kill 870=active-location --down 25

**Neither run's alerts were held against the reference.** Unless it is said otherwise, the figures are the coordinators' own metrics.

## The first probe: a new rule named healthy sites
889965f5 left out a site that was 1.2 s late while a hit waited. At the storm's peak, the lead's host took 40% of its processor time. From second 625 on, up to 22 sites were named and heard in turns, although their machines had room.
That tripled the shards' work even on the owner that had its cores, and 37% of it went to looking up what the unheard sites had sent. At second 760 the lead was two minutes behind, and we stopped.

We removed the rule (edb1c2fc), and a site that comes or goes no longer rebuilds that index (03e6550b). We can't say what either gains alone.

## The second probe: takeovers in the second window
This was 8cb09584. Bytes are those of the active location's links to other places, with the headers of datagrams but not of TCP. So they are somewhat below what `field report` would give.

| seconds | | bytes per 1,000 events | alerts | raised over 2 s late |
| --- | --- | --- | --- | --- |
| 0 to 60 | cold start | | 784 | 3 |
| 60 to 540 | the storm's first window | 261 | | |
| 540 to 600 | its windows fill | 405 | | |
| 600 to 660 | its peak | 650 | 24,394 since second 60 | 1 |
| 660 to 710 | two of three owners lose up to half of their processor time to their hosts | 741 until 700 | 8,072 | 3,128 |
| 710 to 735 | | | 2,149 | 6 |
| 735 to 760 | the site returns | | 2,236 | 456, the held ones included |
| 760 to 795 | the second window | 338 | | |

The same starvation now named no site, and the lag stayed under 6 s and ended with the peak. The return made a rule of the lead lag by 4.6 s, where alerts had taken 12.5 s. The metric can't tell held alerts from others, so question 1 is only half answered.
One site was named in the cold start.

**Takeovers failed.**

- At 800 a teammate was killed. Nearly all alerts were late from then on, also for the shards that had not moved, and the lag grew by a second each second.
- At 826 the starved lead fell silent for a moment, and the second location took over.
- At 870 that was killed as planned. The third had not loaded one shard when the calls ended 110 s later. Each owner had up to 500,000 open keys, and `/v1/pending` gave no answer.

By `field report`, those 110 s cost 8,292 bytes per 1,000 events. On the lines, lookups took 2,637, pushes 1,031 and claims 422. Between the locations 3,125 had no kind; we guess that they were snapshots for the restarted nodes.
The sites' machines were 96% busy, and acknowledgements took 86 s at p99. They are about 65% busy at the storm's peak.

An earlier probe loaded in 45 s, but in the storm's fourth minute. No takeover had been tried with full windows, so we don't know whether this is new.
We infer that once most of the storm's keys are near a hit, each push to an unloaded key is looked up at all 400 sites. Those lookups take the sites' time and lines from the snapshots that would end them.
That is the load which [a warm successor](warm-or-cold-successor.md) would not have, so that choice should be made again. A cheaper try is to give the snapshots most of each line, and to bound the lookups.

## Our slip
We stopped the nodes 50 s after the last call, when most senders were still retrying or reading back. `field check` then refused on those machines, and the others waited for them for five minutes.
Wait until every `field run` has said that it played to the end.
