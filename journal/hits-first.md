# Hits first, and a window for the pulls that can wait

## The problem

In a small storm with changes of rules, two cuts and three takeovers, about 400 alerts were late, by up to 33 s. And at the full size,
a site's return from a cut of 14 minutes [put a neighbour's line 12 s behind](full-size-on-limited-lines.md#the-run).

## How we looked

Throwaway lines logged each turn of each key on real processes: its class, its wait, its time and what it left open. We then read the histories of the late alerts, mended what the most had in common, and ran again.
All runs had 15 nodes on eight cores of a busy machine, and so two workers and only the quick compiler. Each figure is of one run, and other parts of the system changed between the runs. No run had a wrong or missing alert.

The calm storm takes a twentieth of a core. But each fault and each edit of a rule reopens 5,000 to 15,000 keys, at up to a millisecond each, and the next one comes before those are done.
Only some hundreds of them are matches. So the cause was the order of the work, and no part of the profile stood out.

The storm's next edit waits until the last has gone live. So a build that prepares rules faster meets more edits during the faults. Our runs had from three to six.
That may be why newer builds looked worse than older ones, but we did not test it.

## What each step gained

| step | late alerts | late held matches | the latest |
| --- | --- | --- | --- |
| before (cbb1e944) | 72 | 297 | 33 s |
| An unheard site's backlog is overdue work. Keys are weighed before any is evaluated, and pulls are paced. | 70 | 251 | 26 s |
| Asking for a lookup needs no turn. Live news takes a key out of its rule's backlog. | 35 | 257 | 33 s |
| Overdue keys are weighed as live work. A watched key weighs less as a suspect. | 15 | 415 | 9 s |
| The shard ranks the lookups. A hit of several sites does not join a logged lag. The replay by all sites waits for the returned site's snapshot. | 13 | 106 | 10 s |
| Hits get eight parts of their class. A page is charged what it costs. A rule that is about to go live is not paused for a takeover's queue. | 11 | 43 | 19 s |
| 3fec8e0f, with the final weights and all other changes since. We did not find out whether those or chance made it worse. | 16 | 146 | 31 s |

What the histories showed:

| what we saw | why |
| --- | --- |
| Keys waited 3 to 5 s for a turn of 15 µs, which only asked for their lookup. | It stood in the same queue as the evaluations. |
| Live matches waited 7 s as overdue work. | Once a lag was logged, every replayed key joined the rule's backlog, and news did not take it out. So the lag kept itself going. |
| Matches were looked up after thousands of other keys. | Each site gave 0.6 for a key that was only being watched, so three of them outranked a hit. Two lanes and two passes added theirs again. What the owner knew did not count. |
| Known hits waited 3 s in a short queue. | A page of the pending list was charged about ten times its cost, and ended the turn. Weighing was charged under half of its cost. |
| Alerts of an added rule were 4 to 9 s late, with no fault in force. | Each takeover's queue had paused its preparation, and halved its pace to a hundredth. It went live after 55 s all the same, and the sites then caught up. |
| Every key was listed twice. | The lister could not tell a finished search from one that its budget had cut short. |

## A window for pulls

| option | verdict |
| --- | --- |
| A rate for each site | The owner does not know the line. Not built. |
| A fixed number of pulls under way | One for each shard needs 9 s for 3,000 small answers, and ten may put seconds of large ones on a line. Reasoned, and not built. |
| **A number of statements under way,** by the running mean of the site's answers | It follows the line by itself, and needs nothing new of a site. |

In `NeighbourOfAReturningSiteTest`, which is simulated, the slowest live alert took 3.3 s before and 1.0 s with the window, before the sites paced their answers too. The 4,000 held matches were out after about 5 s.
Fetches are not paced.

## The replay after a return

If the owner has changed during a cut, all sites replayed everything since the cut began. At the full size that names millions of keys, and each needed a lookup or a fetch.
A local rescan in its place would not know how far back late events reach. So the replay stays, but waits for the returned site's snapshot, and a name is dropped unless that site bears on its key.
`tools/recovery.pml` has both. With 4 sites that have allowances, few names are dropped. We have not measured it with many sites.

The cost: a held match that two owners in turn have ruled out for want of the site's claims, and that the site has not spoken of since, now waits for that snapshot. And the pending list waits for both, one after the other.

## One copy of a backlog

`HeldMatchesTest.soDoThose…` took 19 s, and 11 s with hits first. All of the rest was four copies of the site's backlog, by three paths. A feed now sends only its greeting until the gateway has kept the direct path, for at most 400 ms.
Letting a kept detour go on at once left two copies and 5.8 s, since the gateway turns to the direct path as soon as that answers. [An earlier try](held-matches-after-a-takeover.md#a-returning-site-sent-its-backlog-many-times) had failed because each try began the wait anew.

## Sites that come and go

In a run at the full load, 6 to 22 sites were unheard in turns, and the shards' work tripled. Looking keys up in the log of sent events was 35% of it, and `Outbox.shownBy` and `WindowFetch.involves` 6% each.
A shard's view of that index locked all its chunks whenever one had grown, searched those of sites that were heard again, and was built anew whenever one was dropped. It now does none of these.

In a throwaway loop over the view alone, with about 11 of 30 sites away and another choice every 2 s, a key took 10.7 µs before and 7.3 µs after. When no chunk was dropped, it took 11.5 and 3.7 µs. Each is one run on a busy machine.
The search within a chunk is still linear, and a key still costs more to decide for each site that is away.

## What is left

- A held match that needs a pull to become a hit waits among the storm's other doubtful keys. So does one that weighs little at the sites which name it.
- The whole pending list went unanswered for 30 s in the last run. Nine in ten of its 10,000 entries only stood for keys that were waiting, and each page takes a round of all shards, which lasted about 0.8 s. A first page also waits until a replay has named its keys.
- We again left pending windows as rows. Spans would shorten neither wait, and [clients that page through the list would pay for each probability again](obligations-and-scheduler.md#pending-windows-stay-rows).
- On the rig, with 2.5 million phones on two cores, a takeover loaded in 27.5 s. Loading keys was under a tenth of the samples, and messages and the compiler over half. Its alerts took up to 7.5 s because the watermark did, while the rig's own sites were over a second behind.
  So we built no faster way to load a key.
- Of [the three harmful loads](late-alerts.md#beside-other-clients), slow readers and costly verdicts made no other alert late. The flood made 1 of 121 late, at 2,197 ms. Each is one run on eight cores.
- The shards have more code than before, and not less.
- Ordeal seed 970000000634 had two alerts that passed over a sent event. A site that could send but not hear still addressed its reports to the last gateway, by a detour through the coordinator that had since become its gateway.
  That one passed them on unread, and the last gateway turned them away. The checker counts them as received. A gateway now [reads what it carries for its own sites](window-is-not-held.md#events-that-a-gateway-only-carried).
