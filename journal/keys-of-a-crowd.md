# A crowd's keys under many rules

## The problem
[24 rules overloaded the coordinators](a-large-carrier.md) at 1,000 sites and 350,000 events a second. We had blamed keys that hundreds of sites see, but had not counted which keys, or why.

## Where the time went (7cf800cc3)
These are single runs of the rig with 1,000 sites of a carrier, every tenth of them 2 s slow, and one coordinator a location. Counters were added for each rule's evaluations, pulls and pushes.

| | 24 rules, 230,000 events a second, 5 cores | the same on starved sites | 200 rules, 35,000 events a second, 3 cores |
| --- | --- | --- | --- |
| the limit: a claim at 1 µs, and each pushed event weighed once for each rule at 50 ns | 0.2 cores | 0.2 | 0.05 |
| cores in use | 4.5 and rising | 4.3 | 3, all of them |
| the typical alert, and the slowest | 1.1 s, 2.6 s | 25 s, 42 s | 11 s, 20 s |
| shards: statements | 71% | | 25% |
| shards: evaluation | 19% | over 4 cores wanted | 56%, of which 30 points were tries without the slow sites |
| requests a second | 11,700 and rising | 35,000, nine tenths of them for all events of a few dozen keys | 4,000 |
| the log's thread | idle | | 61%, at 400 alerts a second |
| a site's work for an event | 25 µs | | 100 µs |

The machines computed, so each needed less to do. Two kinds of key made nearly all of the evaluation:

- **Popular numbers.** Thousands of callees get a doubtful call at site after site. Each such call outgrew an allowance and was claimed at up to an eighth of a hit, for all rules. Five claims left the key in doubt, and each rule then pulled each claimant by itself. Some dozens are really near a hit, and have 40,000 events in a window.
- **Call centres.** There are 15,000, each with a call a second at about eight sites. Under `COUNT(DISTINCT site) >= 6` they really match, again and again. Each of their pushes had the key weighed under all 170 rules of its lane, and evaluated in full under each rule whose alert still stood.

A slow site made both dearer. A try without it found the key's windows held, as in a cut, and so pulled all events from all sites in order to list windows that nobody would list.

## What changed

| change | where | what it gains by itself |
| --- | --- | --- |
| **A crowd's key is watched at the sites.** Once a few sites have claimed it, each claimant is asked once, for all rules, to give its claim up and push what its allowance does not hold. It goes on doing so while it holds a pushed event of the key, so it keeps no new state, and no format changes. | `ClaimRebalancer.watch`, `KeyFilter.isWatched` | 33 rules on callees, 200 sites: 424 rounds of pulls a second in the second half minute became 39, and 446 in the third became 14. |
| **A statement reopens only the rules that it bears on:** those for which its event counts, or whose ceiling it raises. | `Doubts.rulesBorneOn` | With the next two rows, evaluations of call centres fell from 1,760 a second to 1,170, and their time from 85 ms to 52. |
| **Ends that a logged alert stands for are cut off first,** before any event is read. | `Doubts.endsOf` | |
| **A key with too few sites or events for a hit is not weighed.** | `KeyWeigher` | |
| **A large key keeps moments for slices of time,** and its grouped ceilings. A window of any size is then ruled out in a few microseconds, by Cantelli, Bernstein or Berry and Esseen. | `LargeKeyScreen` | Evaluations in the background fell from 36 a second to none, three minutes into the callees' run. |
| **What that leaves in doubt is evaluated once for each move of the watermark,** while nothing is urgent. | `RuleEvaluator.awaitsNextBeat` | Not measured by itself. |
| **Sites with equal ceilings are one term,** and so are the unheard sites that have said nothing of the key. A party is found by its seat. | `Ceiling`, `KeyState.party` | Listing the unheard was 9% of the shards' time, and a broadcast's answers took a million steps. |
| **A try without slow sites pulls nothing for the pending list.** It is skipped if a slow site is in every window, and the key then sleeps until that site has reported. | `SlowSites` | It ends the pulls of the second column. Tries are now 4% of the shards' time in the simulator, and were 30% on the rig. |
| **A beat wakes only the rules that owe something.** | `Obligations` | It was 15% under 200 rules. |
| **One unheard site no longer misleads the choice of filters.** It made the lane look as if not every key were claimed. Fourteen rules then moved to the filter that counts sites, under which any phone with three claims is in doubt. | `FilterPlanner` | Those rules had made 110 of 160 rounds of pulls a second, for two million phones. |
| **A busy key stays unpacked** between its turns, and **a pulled event is checked again only under the rules that pulled it.** | `KeyStateStore`, `LaneEntry` | Packing and unpacking were 12% of the shards' time at 1,000 sites under 200 rules, and are now under 3% each. |
| **A count of sites weighs each site once,** however many events it has sent. | `KeyWeigher` | Not measured by itself. |

The simulator's figures are for 100 sites and 2 million phones, or for 200 sites and 30 million with a tenth of the callees' bounds. Old and new gave the same alerts on the first, and were not compared on the second.

One assumption changed. A site that is cut off and has sent an event of a key is taken to hold a few more, up to an eighth of a hit, so that a fraud which goes on there is listed as pending. For a key of over 32 sites that is now four over their number.
Five cut sites would else have had every watched key pulled in full.

Watching has a price. Under the three example rules, with 200 sites and 20 million phones in the simulator, it raised the records from 121–132 to 150–162 bytes per 1,000 events, for the same alerts. The pushes cost more than the pulls that they spared.
So only a lane of three rules or more watches, and no lane of the examples has so many. We did not try other thresholds.

## Old against new
7200df77e and the new build ran in turn on 32 idle cores, three times each, under 24 rules of a seed that we had not tuned to. The rig had 1,000 sites, 200 million phones and five cores for the coordinators. Every tenth site was 2 s slow, and a run took 70 s.

| | old | new |
| --- | --- | --- |
| active cores | 4.29, 4.16, 4.14 | 3.02, 2.75, 2.81 |
| late, of 280 planted matches | 164, 12, 47 | 0, 0, 0 |
| their median, in ms | 2,257, 1,131, 1,280 | 934, 898, 901 |
| the slowest | 7,375, 2,475, 5,719 | 1,350, 1,321, 1,376 |
| refused batches | 246,755, 53,048, 78,665 | 0, 0, 0 |
| healthy sites that were named | 743, 0, 221 | 0, 0, 0 |
| bytes per 1,000 events | 8,003, 9,053, 9,296 | 8,439, 8,397, 8,384 |

The new build also had most of [the governor](one-governor.md), and the savings on alerts, claims and sites. [Many machines](a-large-carrier.md#the-sixth-run) have since found where it ends.

## What we did not build

| option | why not |
| --- | --- |
| A limit that all rules share, as they share claims | It would cut a near key's terms from sites × rules to sites. But it changes the terms in the sites' logs, on the links and in copies. Watching leaves far keys with no terms at all, and the near ones are a few hundred. |
| Telling all sites at once to watch a key | It pays only after 200 further claimants, and sites would have to remember keys of which they have nothing. |
| One round of shrinking before the rules pull | It would spare the burst of a cold start, while sites have no allowances yet. But a match that hides under claims would take a round trip more. |
| Sending hashes in place of first claims | Under a count of sites, no site may keep silent. Buckets that are seldom full take 19 bits where a key takes 26, and would have to be repeated for each window. |

## Tests
`LargeKeyScreenTest` holds the screen against each site's ceiling and each event. `FilterSoundnessTest` holds the moments against the possible worlds. An ordeal with small pieces screens keys of a few events. `CrowdKeyTest` plays a popular number at 64 sites. We have not run it on the old code, and the choice of filters with an unheard site has no test.
