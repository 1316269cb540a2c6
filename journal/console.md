# A console for a system that sends almost nothing

A console wants to know everything, and Insitu's point is that nobody does. Three of its pictures needed data that no
coordinator had. The budget was 5% of the main job's bytes.

## The sites' figures

Reachability and lag were already known at each site's gateway. Event rates, link bytes and clock offsets were not. The
options, of which only the last was built:

- Ask the sites while someone looks. By arithmetic, an exchange of about 210 bytes every 3 s is 70 bytes a second a
  site, a sixth of the upkeep budget, and there would be no history from before the tab was opened.
- Put counters in every report. That changes the site's log and the cores, for something that no verdict needs.
- Send one small message behind a report, once a minute, from outside the cores. Links linger before they write, so it
  can share that report's packet.

Through the link encoder, 30 such messages with made-up but typical rates took 7.5 bytes each, and the first 12. A
leader starts at one every 5 s and slows to one a minute over ten minutes, or the demo's chart would stay empty for its
first minute. The simulator runs only the cores, so its upkeep leaves these bytes out.

A coordinator that is not active fetches the overview from the active team on demand. Measured outside the nodes, in
the demo with 4 sites at 2,500 calls a second each, for 24 s each way and with a script asking as a tab does:

| | bytes a second on the coordinators' links | on all links, the log's included |
| --- | --- | --- |
| nobody looks | 2,149 | 7,629 |
| one viewer, at a coordinator that is not active | 2,294 | 7,729 |
| one viewer, at the active one | 2,165 | 6,975 |

So a distant viewer costs about 145 bytes a second, or 2% of that small cluster, and less than the totals vary with the
frauds that happen to be played. An answer for 400 made-up sites encodes to 3.7 kB, which is 1.2 kB a second, against
an upkeep budget of 180 kB. Each viewer pays this anew; answers are not shared.

## The 5% budget, with the tools in use

At 3c45913, on 8 cores of a busy machine: four sites at 5,000 events a second under the main rule, a fresh cluster for each run,
and `insitu bench --dir DIR --warm-up 45 --seconds 60 --frauds 60 --seed S` with seeds 9601 to 9604. Each seed ran once bare, and once
with a webhook, every node's `/metrics` read every 15 s, and a script that asks as a console's tab does, at a coordinator that
is not active. No promise was broken. The median of four, and the range:

| | bare | in use | |
| --- | --- | --- | --- |
| bytes per 1,000 events | 291 (282 to 333) | 307 (296 to 323) | +5.5% |
| on sites' links | 79 (73 to 109) | 77 (74 to 82) | -3% |
| among coordinators | 212 (209 to 224) | 228 (222 to 246) | +8% |
| the median alert (ms) | 527 (468 to 543) | 529 (510 to 539) | +0.4% |
| the slowest alert (ms) | 740 (730 to 783) | 757 (752 to 791) | +2% |
| acknowledgements at p99 (ms) | 14 (8 to 19) | 18 (17 to 19) | +25% |

Alerts' latency and the sites' links are within the budget. All bytes together are not shown to be: the medians differ by
5.5% and the means by 3%, and runs differ by more than either. The extra is among coordinators, about 320 bytes a second, which
matters only because four sites send so little. Acknowledgements were a few milliseconds slower, within the range of the bare runs.
Left out are Kafka, HTTPS, the bytes to the viewer, the scraper and the webhook themselves, and what can't be
switched off: tokens, and the sites' figures.

## The first five minutes

A script followed the README and then [the guide](../docs/first-rule.md) word for word, once, in a fresh clone of 3c45913 on 2 cores,
with an empty Maven cache and a fast way to its 158 MB.

| seconds from the clone | |
| --- | --- |
| 17 | `./insitu demo --seconds 40` has built the program |
| 74 | its 12 nodes are ready |
| 94 | the first alert |
| 134 | the demo has ended |
| 137 | a new rule is checked, and has given its alert on a new CSV |
| 168 | the same alert from a live cluster |
| 172 | the rule is replaced, and the cluster is down |

That leaves a person two minutes to read and type, or less with slower downloads. No person has been timed.

## Bytes against centralizing

The first chart counted what the nodes hand to TCP. It said 2% of centralizing, while the demo's terminal, beside it,
said 33%. Both were right. For a quiet site, packet headers were three times the payload, and with four sites most other
bytes pass between coordinators. A chart that leaves out most of what a site sends flatters us, so it now adds 104
bytes for each send, and says that coordinators' own traffic is left out. In the run above (at 2.5 times the first
one's rate) it gave 1,693 bytes a second for the sites' links, where the outside meter gave 1,888: still 10% low, probably as
packets from coordinators are charged no headers.

A fixed number of bytes for each event would have been wrong for any other stream, so each site encodes a sample of
its own events as a centralizer would. The first half of the sample only warms the encoder up. That gave 6.59 bytes an
event, where encoding every event gave 6.46.

## How a probability rose

No node sees a probability rise: the events arrive together, when a pull is answered. Recording a curve would mean
evaluating windows that the filter exists to skip. So it is computed on request, from the alert's evidence, on a thread
of its own. Evidence is a sample for large windows, and as more events never lower a probability the curve is then a
lower bound; the page says which it is.

Percentages were once rounded to the nearest tenth. A screenshot then showed a window at "80.0%" under a threshold of
0.8 with no alert. It was 0.79994. They are now rounded down.

## What the tests showed

The browser test first failed on a wrong guess about the system: it saved a call at a site, cut that site at once, and
expected a pending window. But the call had not been reported yet, so no coordinator could know of it, and its other
calls were too doubtful for a hit in any case. The test now makes the window known, and possible, before the cut.

Replacing rules during a cut gave the reference's alerts for each version from its first run on.
The 400-site grid has been seen only with a made-up answer.
