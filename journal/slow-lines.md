# A site whose line is slow

## The problem
[A slow site says so itself](slow-sites.md). One whose line delays its messages believes that it is on time, and any word of it comes as late as its reports. Three tests that hold reports back were expected to fail.

We first measured what a queue on the line did, in the simulator, with the delay rising at once, slowly, in a sawtooth, and in bursts. Other sites' alerts were mostly on time, since the probes were late too and the site was given up. But:

| the delay | before | now |
| --- | --- | --- |
| 0.7 s | given up and taken back 54 times in 20 s | twice |
| rises slowly to seconds: the slowest alert of other sites | 2,088 ms, since the answers to old probes kept coming | 888 ms |
| 1.4 s: the site's own matches | no verdict until it ended, 21 s later | 3.7 s |
| reports alone are held for 1.4 to 4.5 s | other alerts took 2.1 to 5.2 s | on time |

## Options
| option | why not, or why |
| --- | --- |
| The site admits a beat when a gateway asks for it again. | Links keep their order, so that word can't arrive before the report. It would pass the three tests, and help nowhere else. Not built. |
| Probes carry a number, so that an old answer counts for nothing. | It mends the slow rise, but gives the site up, and would do so more often on a line that is merely full. Not built. |
| The gateway compares its sites' times. | [That collapsed](frontiers.md#taken-back-a-hit-does-not-wait-for-a-late-site), since a gateway that is behind reads its busy sites last. |
| **The gateway goes by the order of what it has read.** | Chosen. It needs no new message, and makes the site slow, which changes nothing for most keys. |

A beat that is 650 ms old counts as held up if all this holds:

| condition | what it rules out |
| --- | --- |
| Half of the gateway's sites have delivered the next beat. | a gateway that is behind, or has stood still |
| Nothing of this site waits here. | one that reads its busy sites last |
| Something has come straight from its leader in the last 700 ms. | a lost packet, behind which all waits; a cut; a detour |
| It has credit, and takes under a quarter of its line. | a wait that is the coordinator's doing, or a burst of a healthy site |

This is not the site's own word. It is the evidence on which a site was already given up after 5 s, with more conditions and a milder outcome.

## What it costs
If only the way to the active location is slow, the gateway used to find a detour more often, as the site stayed overdue. The site's own matches then took 1.1 s, and now take 3.3 s at a delay of 1.4 s.

## What stands in the way
- A line that stalls and then delivers everything looks like a cut each time. The site is given up and taken back, and other alerts stay on time.
- A site that is its gateway's only one has nothing to be compared with.
- None of this has run on real links, as the shaper can't delay one site.
