# Long rounds of the shards, in a storm with changes of rules

**None of these changes is in the product.** 49733604 has steps 1 and 2. With them, [check 16](promises.md#check-16) had 52 late held matches and no pending list for 61 s in the takeovers of a storm. Without them it had neither.
The machine was less busy in that run, and on a quiet one these changes alone had only 3 late and always a list. So no harm is proved. But their gain was not proved either. They did cut the worst delay among heard sites from 32 to 5 s.

In [check 15](promises.md#check-15), this storm had 456 late alerts, by up to 40 s. The aim was none, and a first page of `/v1/pending` within 1 s. **Neither was reached,** but fewer alerts were late in each run in which the machine had its usual speed.

## How we looked

Throwaway lines logged each statement and each turn of each key, and the pace of the load. Some runs also had async-profiler in every node from its start.
The 15 nodes shared eight cores, so an owner had two workers and only the quick compiler.

[The profile is flat](what-a-page-waits-for.md#the-workers-profile-is-flat), and that had misled us. The histories of the late alerts were not.
Three in four came in the 13 s after a site's return. **One round of the 64 shards then took a second,** and an alert needs three to five: for its news, its lookup and its pulls.

## Causes

| what we saw | why | change |
| --- | --- | --- |
| After the return, batches waited 1 s in the mailboxes, sites answered lookups twice, and lookups became rationed. | A slot counted as 64 bytes, but a key of the storm brings over ten times that. Credit for 100 ms bought a second of work. | 1: the slots under way are limited by what the last ones have brought (`LookupSize`). |
| A shard that had only got a batch spent a whole turn on overdue work. | Nothing told the two kinds of turn apart. | 1: it gets only its share there. |
| Keys were reopened for up to an hour back, and weighed for each site that restated them. | A shard kept one first end for all deferred keys, so one late event set it for all. | 1: 1,024 groups have their own, which takes 8 kB a shard. A key that awaits its weighing is not weighed meanwhile. |
| A key was weighed under all rules again and again, as live work. | While it waited for a preparing rule, it stayed urgent, and any rescan reopened all its rules. | 1: neither holds any more. |
| A known hit waited for the replaced version's verdict, in another lane's overdue queue. | | 1: that verdict goes first too. |
| The latest alerts, by 20 to 40 s, were of a version in a new lane. | A new owner activated it 4 s after the takeover, while 10,000 of its keys awaited their lookups. The rescan that would have held it back comes only with the replay. | 2: no version counts as prepared during a replay. |
| After a load, all keys were evaluated once more. | The replay for a returned site began by forgetting which keys had been reopened since that return. | 2: only a return forgets them. |
| Pages took a tenth of the workers' samples. | They read the store and the log of sent events for each overdue key. | 2: they use the rows that they have read, and ask the log last. |
| That replay made rounds of 0.7 s. | Each name lengthened its shard's turn as a live statement does. | 3: names do not. |
| A fetched key was not evaluated before the next takeover, three times over. | It queued again behind 400 others. | 3: an overdue key that has asked its sites goes first. |
| Known hits waited 2 s, at one for every other round. | Weighing an overdue key took 100 to 155 µs for 5,000 units, and a hit 1 ms for 300,000. | 4: each rule that is left in doubt is charged. |

## Runs

Each row is one run, and has the changes up to its number. So the changes of one step were not measured apart.
Other work loaded the machine. The time to apply a push shows how much: no change touches that code.

| build | seed | µs a push | late alerts, worst | late held matches, worst | longest without a whole list | first pages over 1 s at the owner |
| --- | --- | --- | --- | --- | --- | --- |
| before | 9631 | 56 | 133, 40 s | 293, 38 s | 60 s | 26 of 197 |
| 1 | 9631 | 43 | 31, 28 s | 70, 34 s | 40 s | 7 of 184 |
| 2 | 9631 | 53 | 17, 1.8 s | 160, 34 s | 38 s | 10 of 201 |
| 3 | 9631 | 151 | 144, 8.8 s | 784, 57 s | 31 s or more | 50 of 301 |
| 4 | 9631 | 47 | 6, 1.1 s | 52, 26 s | 28 s or more | 6 of 189 |
| 4, mended for two tests (5b2ee1e6) | 9631 | 90 | 106, 13 s | 367, 50 s | 78 s | 47 of 434 |
| before | 9632 | 43 | 21, 9.3 s | 149, 23 s | 39 s | 9 of 414 |
| 1 | 9632 | | 12, 12 s | 38, 31 s | 25 s | 9 of 422 |

**Steps 3 and 4, and the shorter live turns of step 1, were then taken back.** 5b2ee1e6 has them. With them, one key's two alerts in `LateAlertsTest.theMatchesOfALongOutageOfAllCoordinatorsComeSoonAfterIt` came 54 ms late.
It passed without all of them, and with no smaller choice that we tried. The storm has not been run on just what was kept.

No run had a wrong, double or missing alert.

- **Step 3 was the worst run of all.** Everything took three times as long in it, from before the first takeover. We take that for the machine, but did not prove it, and the old build met no such spell. The last run of step 4 met another, with a load average of 66 on 32 cores.
- **From step 2 on the storm is milder with seed 9631.** It edits the next rule only once the last is live, so its faults meet three edits where they met four. With seed 9632 they always met three.
- In most runs the pause of the log's leader caused a third takeover. In the first it did not.
- Step 2 cut the samples of pages from 944 to 580, of 8,943 and 7,406. It is also the only step whose run had more late held matches than the one before, 107 of them just after the return, at a median of 0.4 s.
- Until step 4, a live turn ended after one step of other work. That failed `PostponedBacklogTest`, so it got a third of a turn. Charging hits for their doubts too failed `ListedBacklogTest`.

What was kept ran once on the rig, with `--lose 2=s7` on eight cores. No alert was late, and the first page took at most 653 ms.
The run failed all the same, with six violations in its sample. The three that it printed left out a site that had no fault. The rig called the machine too busy, and we did not trace them.

## What is left

- A held match waits for its lookup among 10,000 suspects, which weigh as much at each site as it does. An owner here looks up some hundreds a second, and each key's events come twice: by its lookup and by the snapshot.
- One that needs a fetch or a pull to become a hit can wait through several takeovers. So can a known hit of a dozen events, as the search for hits gives up before it.
- While a site is away, a new owner answers no page for the 5 to 8 s in which the sites name their keys.
  A whole list then has over 10,000 entries, nine in ten of them for keys that only wait for their turn, and the next fault comes before a client has read it.
- Coordinators that have half of this speed still fall far behind.
