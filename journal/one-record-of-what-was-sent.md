# One record of what the sites have sent

## The problem
A window with an event that a cut-off site has sent must wait, also under an owner that never had the event. Four partial copies served that: marks, the known events of a lost site, the evidence of alerts, and the counted events of revisions.
A mark was derived from the rules of its time. So each new way to change a rule had needed another mechanism: inherited marks, proofs that a mark's events were all known, a pass over all keys for each new rule, and marks under unused columns.

It was slow too. Each event was tested for every rule, and became a row of its own on the log's one thread. Each restated event read the store. Each lost site began a walk over all keys,
which took a third of the shards' time on real machines when 18 sites came and went.

## The decision
**Log the events, and derive the rest when a site is away.** An owner appends what it was sent in a beat as one block. The log files a block by site and period, and reads nothing.
While a site is unheard, its rows are indexed by the hashes of their keys, and an event is tested when its key is evaluated. A rule that comes later needs nothing special, whatever its key.

| option | why not |
| --- | --- |
| Marks in blocks, all kept in memory | It keeps every mechanism for later rules. An hour of a storm is 144 million events, on each of nine coordinators. |
| Rows by shard | One site's events would be spread over all rows, so a cut would read the whole log. |
| Only marks for a key with over 1,024 events | The callers of a hot number would lose the hold on their own keys. A flood is now logged whole, and marks only stand in for it beside an alert. |
| Refuse an alert if its unheard site has any newer block | A site that is left out while it catches up always has one. The log looks for the key and window in the newer blocks. |
| Let the log test relevance itself | Replicas of different builds would have to agree on it for ever. The owner tests, and says how far it had read (`Command.Fence`). |
| Ask the index whether a restated event is logged | A takeover would index all sites. Instead the owner logs what a replay mentions, and what is restated of undecided windows. |

`tools/sent.pml` was written before the code. It has 239,656 states and no error, and Spin finds one when any of its six parts is switched off.

Counted events stay. A revision needs every event of a window exactly once, with its beat and number, and a block may repeat an event.

## What was measured
One run each, on busy machines. The first four rows are of made-up events, a quarter of them with all columns: 40 sites that push 100 a second for ten minutes, into a real store.

| | marks | blocks |
| --- | --- | --- |
| the log's thread, for an event | 2.7 µs for each mark's row alone | 1.1 µs |
| stored bytes, before compression | | 16.5 |
| coding for a link | | 1.75 µs |
| indexing ten minutes of one site, for one kind of key | | 31 ms; 93 ms in cold code |
| bytes to each other location for a push, in a simulated storm of 8,000 phones | 4.3 | 7.6 |
| all bytes between coordinators in that simulation | 24.94 MB | 24.92 MB |
| lines | 2,667, and 196 for their handler and the evidence | 2,273, of which 447 apply format 8 |

**An event costs more bytes than its marks did.** It costs what it did on the site's link, 7.3 bytes in that run, and so is at the floor for this design. What falls is the number of entries, which is what small clusters pay for.
The simulator can't show that, as all its sites report in the same instant.

## What went wrong
- **The blocks went uncompressed.** On real machines the bytes between locations rose from 283 to 390 per 1,000 events. Appends of over 16 kB were sent as they are, and a beat's block is larger. They are now coded, at 6.6 bytes for 16.5 in the made-up load.
- **Equal events of one instant counted once,** so a match of 19 such calls was not listed. They now carry their number.
- **One event counted twice** in a pending probability, if it was logged again after its stream had gained a column. Two of about 800 ordeals showed that.
- **A row for a site's whole beat** was decoded for each of its keys, which took half of the shards' time in a cut. Rows now have eight events.
- **No index by key for what is not logged yet.** We guessed that a scan would do. In an overload it took 16% of the control thread.

## Rules that come later
`SentEventHoldsItsWindowTest` ran almost wholly at level 9. With `World.level` at 8, 14 of its 87 cases failed. Two of those use a join, which needs level 9, and one also fails in 0.1.0.

| fault | mend |
| --- | --- |
| A shortened window passed over an event that was dated ahead | Such events get fine marks again, as in 0.1.0. |
| A rule with a new key waited for no earlier event, even if it came before the cut | An owner marks the events that it has for each new lane. Marks under unused columns would also survive a takeover, but cost up to four more rows for every event. |
| For a minute after a rule came, any mark for unrelated tests held it, since that might have been dated ahead. Ordeal 770046 with `--apart` was 17 s late at level 8, and 2000770257 was 9 s late at level 9. | The minute applies only to fine marks, and at level 9 only if the site left before the rule came. |

That left level 8 weaker than 0.1.0, where that used the logged events of a lost site or the evidence of alerts. Those mends have since been replaced:

| option | outcome |
| --- | --- |
| A version that is put at level 8 waits for all sites, or stays `preparing` | Sound, but late where 0.1.0 was on time. Two cases of the test demand those alerts. |
| Log that the pass over the earlier events is done, and wait until then | The pass misses floods and evicted events. |
| **Spell each event out in the key of a mark that no rule has** (`WrappedMarks`) | Chosen. 0.1.0 stores such marks and ignores them. This build reads the same events as at level 9, so the pass went. |

The usual marks are still written for an owner of 0.1.0, with a gap of 997 ms. Any other gap shows that 0.1.0 wrote the mark, and that the event is unknown. Only then does a later rule wait for all sites, and not for a mark of one instant under its own key, which hides nothing.
The price is a further row for each pushed event until the upgrade, which we did not measure. The marks of a rule whose window is exactly 997 ms were taken for ours, and a later rule passed over its events. They now count as 0.1.0's.

## An event that another rule rejects
A call to the hot number came without its duration, and so [held a match of `probe_then_pump` for 31.7 s](promises.md#check-12). The contract allows that, as the event was sent. It is needless all the same.

| option | outcome |
| --- | --- |
| A push names the rules that reject it | Cheapest, but it changes four formats, and tells a later rule nothing. |
| **A push takes along the numbers that fail such a rule's test** (`RejectingColumns`) | Chosen. No format and no coordinator changes. |
| **The same for texts of up to 64 characters, where no number will do** | Added later. A text costs about as much as the push, so rules with tests on texts can double what the pushes of other rules take. If it is the key of a third rule, the values that reject that one go too. `SentEventHoldsItsWindowTest.aCallHoldsNoRuleThatRejectsItsText` failed without it after a takeover. |

The false alerts of ordeals 950000770075 and 950000770085 were the checker's. It compared an event of a join with a copy that had the defaults of later columns. c30fbfeb mended that, and both fail again without its `withDefaults`.

## The late ordeals
Thirteen of about 800 seeds were late. Each was run again before the mends above, with `--apart`, and at 13a6be9d.

| seeds | late at 13a6be9d | late with `--apart` |
| --- | --- | --- |
| 2000770235; 300000770085 and 232; 40000770078, 090, 099, 260 and 262 | yes | no |
| 40000770087 and 091 | yes | yes, in both builds |
| 2000770257, which is mended | no | no |
| 40000770242, by about 0.4 s, for no known reason | no | no |
| 300000770110, by about 6 s | no | yes |

In the last, alerts come at five to eight a second after a site returns during another's cut. It is on time with `withUsualLimits`. We did not find which change slowed it.
Of the others with tiny limits, 085 has 311 late alerts where it had 102, and 232 has 41 for 14.

## A site that returns
The owner then skips the others' mentions of keys that the site can't bear on (`LaneState.mayInvolve`). `ReturningSiteTest` gives the site a part in a match in six ways, and none of its 24 cases misses the alert.
Neither does any if all those mentions are skipped, so other paths reopen these keys. We found no case that needs the mentions, and have no proof that there is none.

## What is left
- Workers wait while a lost site's rows are indexed. By the figure above, 40 sites in a storm take each coordinator 1.2 s of processor time for each kind of key and ten minutes.
- Equal events of one instant that came in different reports count once in a pending probability. Their window is held all the same.

## Record bytes at 400 sites

On one trace of a mixed storm, with 8,000 phones and the main rule, the records cost 175 bytes per 1,000 events at 13a6be9d, and 245 at 1b1f14b2, 4afdc182 and e5fd4332.
Credits and the sites' blocks came between the first two as well, but the rise fits the larger logged push above. So this design most likely costs a storm 40% more record bytes.
