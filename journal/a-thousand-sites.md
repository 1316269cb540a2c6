# 1,000 sites, 200 rules and a billion claims

## The problem
A large carrier has 1,000 sites, 300 million phones and 200 rules. We asked what grows with each of those, and with their products. Nobody had run two of them together.

**Three rules now hold at that size, through a surge to 3 million events a second. 200 rules did not.** The last section says why.
Nor did three once a location was lost in the midst of that surge.

## How we knew
- The simulator played 1,000 sites under the example rules and 197 from `insitu rulebooks --print`. Its counts are exact, and it can be profiled.
- The rig played the same on eight cores, with 10 million of a carrier's phones. Its one process for all sites starves there, so its runs say nothing of deadlines. But they show what a coordinator does when many sites are late at once.
- Runs on 58 machines had the real rates. They were [field tests](../docs/field-test.md#a-large-carriers-day).

On the rig the active coordinator was full at 12,000 events a second, and its queue was 110 s long after two minutes.

## What grew
Shares are of the samples in that thread's profile, or of the whole process where it says so.

| what | with | how it showed | now |
| --- | --- | --- | --- |
| Each claim asked, for each rule, whether any unheard site had yet to check it. | rules × unheard sites | 51% of the process, with over 100 sites unheard | It is asked once for each change of the context. |
| Each claim was weighed under every rule. | rules | A first claim took 10.5 µs under 200 rules, and 1.5 under three. It now takes 2.3. | `ClaimScreen` keeps, for so many claims of such a level, the rules that they can reach. |
| An announcement copied its rule's map of all sites. So did a site that was left out. | sites² × rules | The core thread stood still for seconds when all sites returned. | `BySeat` copies 64 references. What evaluations need is worked out when the first asks. |
| Each risen allowance began its rule's rescan anew. | sites × rules | 15 to 18% of the simulator. With enough sites no pass ever ended, and none let a checkpoint pass. | Rises share one pass, and those that come during it wait for the next. |
| A rescan read the flags of every key to find the few notable ones. | keys | 40% of the shards on 58 machines, with 25 million keys | Keys with only standing claims lie in a table of their own, which such scans skip. |
| A phone at two sites was notable for a rule that counts three, though no site can have an allowance under it. | keys | found by reading | Only the allowances that a rule can have count. |
| Settling a round of pulls listed all sites' ceilings for each site. | sites² | 11% of the process | once |
| The catalog of 46 kB was coded for each site, and sent again each second until it had been compiled. | sites × rules | 185 MB in a start of 150 s on the rig | A large one is repeated after up to 5 s. |
| A site surveyed all its rules in one beat, and looked at all of them in each poll. | rules | 30% of the rig's sites were those polls. | Four surveys a report, and a flag. |
| **A teammate's link had one site's share of the core thread's queue.** | sites | see below | It has that of an eighth of all sites. |

Only the second row was timed by itself. For the others we have the profile before, and that they are gone from the later ones.

### The surge
At 3 million events a second, all of a gateway's sites were named within 21 s. The codec threads had 1.1 cores on each gateway, and we first took one of them for saturated. None was.
The logs showed that within 3 s each member saw the *other* members' 670 sites late, and its own on time. Each connection could have 32 kB waiting for the core thread.
So a teammate got one turn for each that any of 333 sites got, though it brings as much as a hundred of them. Its link carried 40% of its load, overflowed, and dropped messages, which were asked for again.

The same profile showed that 85% of the links' thread guessed the sizes of messages, three times for each and from cold memory. The thread that has just had the statements now does that, once.

Nothing could have slowed the senders either, since admission counted only pushes. Once coordinators have been behind for over 2 s, eight first claims now count as one push.
They do not count earlier, or each cold start would get 429.

## A lone claim
A slot of eight bytes, a length and the room for growth were half of a lone claim's 28 bytes. We weighed these:

| design | bytes | |
| --- | --- | --- |
| slots of four bytes | 24, on paper | Each removal hashes its neighbours again. |
| a small array for each bucket | 17, on paper | Each claim would make an old array garbage. |
| fixed buckets that overflow into the old table | 19, on paper | A twentieth of all keys would be in the table that scans must read. |
| **fixed buckets of 256 bytes that overflow into the next** (`StandingPart`) | see below | A key is found in one place, and leaves no hole. |

The least that this form can take is 15 bytes: eight for the number, one for the length, two for the site and four for the time. Tables grow by 15%, each at another size, so that no collection copies them all.

With 100 million of them a lone claim takes **18.3 bytes**, and 1.9 µs (`benchmarks/run statements standing --phones 100000000 --most-claims 1`). The old table took 27.9 bytes with 6 million.
That run shared two cores with other work. Half of its pauses took under 27 ms, and the longest 99, so it does not show that they keep under 50. A billion claims have not been run.

## A site under 200 rules
The index keeps the most that an event weighs to any rule. Among 200 rules that clears hardly any key, so nearly every event went through each rule's own filter.
Now a key with too few events for a load is weighed once for each different condition and total (`Glance`), and only the rules that fail there look closer. A follower no longer reads such keys at all.

| `soak --rules 197 --scenario carrier --rate 20000 --batch 50`, on a very busy machine | before | after |
| --- | --- | --- |
| an event, µs | 80 to 102 | 45 to 57 |
| its garbage, kB | 42 | 19.5 |

The statements were the same to the last one. Under three rules an event takes 1.2 µs, and the tests of 200 rules would take about 5 more, so this is still several times the limit. No part of the rest is over a fifth.

## Beside a rule that claims every key
A rule such as `COUNT(DISTINCT site) >= 6` without `WHERE` has every key claimed, and a claim serves all rules of its lane. The others' allowances then spare nothing, but send each of their pulls to all sites.
From 64 sites on, such a lane now takes none.

Most of the other pulls came under 17 rules such as `WHERE duration >= 900 HAVING COUNT(DISTINCT site) >= 3 AND COUNT(*) >= 17`. We first thought that they began with the wrong filter. A log of the pulls showed that they began well:
after a minute `FilterPlanner` moved them to their count of sites, since few long calls are a phone's first at a site. But a shared claim says that the phone is at that site whatever the `WHERE`.
So each such rule pulled every phone that had been at three sites. In such a lane the planner now costs a count of sites as if all events passed.

These are 90 s from a cold start in the simulator, with 400 sites, 600,000 of a carrier's phones and 62,911 events:

| | before | no allowances | and the planner's change | without those 17 rules, before that change |
| --- | --- | --- | --- | --- |
| pulls | 25,444 | 17,300 | 855 | 338 |
| limits | 50,660 | 34,314 | 1,766 | 732 |
| pushes | 6,757 | 2,680 | 2,100 | 304 |
| claims | 82,178 | 84,942 | 85,856 | 85,856 |
| bytes of records | 715,336 | 487,576 | 390,876 | 348,476 |

Each raised 27 alerts, the slowest in 0.8 to 0.9 s. Twelve rules of another book, on ordinary traffic at 100 sites, took 3% fewer bytes without allowances.

## What stands in the way
**With 200 rules, 350,000 events a second collapsed within 10 s on 58 machines.** That was before the two changes of the last section, which we have only simulated. They do not mend its first cause.

- **The sites' machines were full from the first second.** The members used 251 cores and waited for 2,400 more. They ran without the optimizing compiler, twenty to a machine.
- **Each rule pulls by itself.** A call centre is near many rules at once, and each asks the same sites for the same events. One pull could serve them all.
- **From cold, these rules make 1.4 claims an event.** That is half a million a second, and it falls only as phones call again at the same sites.
- **Sites that are pulled more than they are called give up filtering,** and push every event. On those machines that came after 30 s, and did not end.

Smaller things that still grow: each shard's copy for a standby lists all sites' allowances under all rules, which took 6% of a coordinator on the rig. The tally of spared pulls is one request for each site and rule, all in one task.
A new rule that counts sites visits every key. And a phone with five claims is notable, so each pass visits it.
