# An alert does not wait for a slow site

## The problem
An alert has one `as_of`, so it waited until every heard site had closed its beat. One site that was alive but late made all alerts late, until it was given up after 2 to 5 s.
On a rig of 20 sites, of which two were 2.5 and 5 s behind for 15 s, 28 of 120 alerts were late, by up to 3 s. At the full size, about 400 late alerts of one run had waited for sites whose hosts took their processors.
[An earlier try](frontiers.md#taken-back-a-hit-does-not-wait-for-a-late-site) gave such a site up sooner, for all keys, and collapsed.

## Making a site slow
| option | outcome |
| --- | --- |
| Stop and continue its processes | How far it falls behind depends on its load, and its saves are late too. One outside check does this. |
| Hold its messages back on the way | `SlowSiteTest` did so. The site then truly believes that it is on time, and nobody can tell that from a slow coordinator. |
| **Hold back each entry that its leader logs** (`LateMoves`) | It is what a slow disk or a busy thread does, gives a chosen lag, and works alike in the simulator, the rig and a real node. |

## Who says that a site is slow
| option | why not, or why |
| --- | --- |
| The gateway, by comparing its sites | That was the earlier try. A gateway that is behind reads its busy sites later than its quiet ones. |
| A probe whose answer arrives without the report | Links keep their order, so this needs no clock. But a site holds its reports back while a slow coordinator leaves the link congested. Not built. |
| The site, in answer to a probe | A slow coordinator finds all sites late, and would probe them all. A site that is late by a steady 1.4 s reports twice a second, is hardly ever overdue, and so is not probed. Not built alone. |
| **The site, unasked, from a thread of its own** | It costs a slow coordinator nothing, and comes half a round trip and up to 200 ms sooner. It is one small message a beat, from slow sites only. |
| **Also both followers, when probed** | A leader whose machine stands still says nothing, and its site was waited for until the followers had answered for 600 ms. One follower is not enough, as it may only be slow to apply the log. |

We first thought of the word as a state, which must expire and can flap. It is a fact instead: *this beat was overdue*. It counts until that beat has come, so one number for each site is all there is.

## What goes without it
| option | why not, or why |
| --- | --- |
| Leave slow sites out of every evaluation | Each key that is not plainly clear would be evaluated twice, and the answers of a site that is slow by fits would be asked for again. Not built. |
| **Only where nothing else is awaited** | A key is tried without them if it waits for a beat that all others have closed, or for a pull that all others have answered. In a storm those are the matches, and the few keys with a claim at such a site. |

The ordeal found three things that we had got wrong:

- We left out only the slow sites with no event in the key's *first* open window. That window then held up all later ones, by up to 1.8 s. All slow sites are now left out first, and their events hold just their own windows. Only then is the key tried again with those that take part.
- A key that overran its 2 ms waited for the slow site as before, and was 0.5 to 1.2 s late. It now gets one try in the background.
- That try and the pass for a key's newest windows then woke each other without end. The pass now rests meanwhile.

A revision at first waited for the slowest of the sites that its alert named. It now needs only those that have caught up.

At the full size, two alerts then got the same revision three times, 10 s apart, while a voter could not catch up with the log. Each named fewer sites than the last, and the log takes any revision that hears a further site.
We infer that the owner did not see its commit, and worked the revision out anew. At first the owner repeated its first proposal unless the new one said more, which a new owner can't do. A stricter test of every revision would change how stored entries apply.
Now a revision comes with the offset of the record that it was made of, in a command of its own, and the log refuses it if that record is no longer the last. Older entries lack that command, and apply as ever.

## It must also stay heard
We had meant to leave the old ways of giving a site up as they were. But a site that was 1.2 s behind was then given up after 5 s, and taken back a second later, which is the flapping that we wanted to end.
One that stayed 2.5 s behind was never taken back, so its own matches got no verdict for as long as it was slow.

A site whose leader keeps admitting its delay now stays heard up to 8 s behind, and is not subscribed to anew. Its own matches take its lag once for the report and once for each pull: 5.3 to 7.8 s when it is up to 5 s behind.
The price is that rules with `SETTLE` wait for it all that time, and that a key's status takes a second. While any site is slow, late keys do not make a rule `lagging`, though a long queue still does.

Two things broke that we had not foreseen. `/v1/rules` answered 503 between the reports of such a site, so the word now counts as a sign of life. The standby would then have seemed 5 s behind the active team, so it measures itself without slow sites too.

## Figures
In the simulator, with round trips of 150 ms and matches that each need the answer of the slow site (`WithoutSlowSitesTest`):

| the site is up to so far behind | slowest of 25 alerts | that name it |
| --- | --- | --- |
| 0.7 s | 1,308 ms | 0 |
| 1.0 s | 1,318 ms | about two thirds |
| 2.5 to 5 s | 998 ms | all |

A site that is far behind costs nothing, since its word stands already. The worst is one that has only just become late: 500 ms for the beat, 550 for the word, and a trip and a commit. The promise's half second allows no less.
With the active team killed at six moments of an alert's way and two sites slow, the slowest took 1,588 ms.
On real nodes whose slow site ran for 10, 5 and 3 ms in every 250, the slowest of 160 alerts took 1,395 ms.

On the rig, 400 sites and 2.5 million phones were in a storm, against two cores. Each row is one run, with 20 planted matches a second. The slow sites were up to 1, 2.2, 3.5 and 5 s behind.

| cores in all | round trip | what happened | late | slowest | healthy sites named |
| --- | --- | --- | --- | --- | --- |
| 8 | 80 ms | five sites cut off, then four slow | 32 of 900 | 3,299 ms | 144 |
| 16 | 150 ms | the same | 0 of 900 | 1,451 ms | 0 |
| 16 | 150 ms | then 80 more cut off at once | 0 of 600 | 1,924 ms | 0 |
| 16 | 150 ms | those 80 return after 30 s | 23 | 3,645 ms | 0 |
| 16 | 150 ms | 80 cut off at once, in another run | 0 of about 600 | 1,669 ms | 0 |
| 16 | 150 ms | those return after 30 s | 14 | 2,794 ms | 0 |

On eight cores the rig's own sites shared four, which were full for ten seconds after the cut. Their threads lagged by up to 369 ms for each of a beat's two moves, which is enough to make them slow.
The active coordinator took 1.37 cores with the five sites away, and about 1.5 with the slow ones too. We did not measure the followers' word, or the try in the background, by themselves on the rig.

### With loss, and half of the cores
A later build, whose storm took half the processor time, ran with `--loss 1 --jitter 20`, the five sites away and the four slow, and with half of its cores for 17 s. None of 1,200 alerts was late, and the slowest took 1,504 ms.
With 400 sites nearly every beat loses a report, so the median was about 1 s. **One healthy site was named,** for 36 ms, half a second after the halving.
It was given up as silent, which takes the word of a location that was not halved. So we suspect lost probes, of which a site with one member gets a third as many. We did not prove that, and have no run with the halving alone.

## Many sites that return at once
In the runs above both cores were full for about five seconds, and live keys waited up to 1.8 s for their turn. Eighty sites bring six seconds' worth of all sites' statements within one, and open 7,800 keys.
A held match was 0.3 to 0.6 s late in each run too. The standby counted as 30 s behind for up to 1.8 s, until its feed had brought those backlogs.

We guessed that the answers to those keys' pulls were to blame, since they make their keys live work. 4e8f34dac keeps such keys overdue. One run of the later build had two returns of 80 sites after 28 s, the first without that change and the second with it.
Neither had a late alert: the slowest took 1,937 and 1,430 ms. The first page of the pending list took 1.6 and 1.4 s, which fails the run.
But the second return had warm code, and counting the turns showed that answers caused only about 700 of 14,000. The wait was in the shards' mailboxes, up to 818 ms, where no live statement can pass a backlog. So we took the change back.
The guard for that, `holdsUpShards`, withholds *further* credit, and each of these backlogs may well fit its site's first. They [share one credit](returning-backlogs.md) now.

## What stands in the way
- A site that closes its beats on time but is late with an answer says nothing. Answers share the beat's report, so that takes a pull which waits for room on the line.
- After a cold takeover every key needs each heard site's lookup, so a slow site is given up as before.
- A costly key gets only one try. If an old window of it has an event at a slow site, its later windows wait too. Seed 110001000741003 has two such alerts, of 2.4 s.
- A returning site's backlog is still read in order, and the site is unheard until its end. Alerting a match in it sooner needs the site's word that the rest has nothing on that key, and an order that puts matches first. [Previews](previews.md) give the first, but only up to 128 kB. Not built.
- Reports that are held up on their way were left open here. [The gateway now speaks for such a site](slow-lines.md).
