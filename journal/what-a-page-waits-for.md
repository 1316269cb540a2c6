# What a page of pending windows waits for

The aim was a first page within 1 s at all times, and no late alert in the storms of [check 14](promises.md#check-14). **Neither was reached.** This is what was found.

## Three waits
| wait | evidence |
| --- | --- |
| The replay after a takeover | In the simulator, 8,000 keys waited for a site, and processors were 25 times slower. The first page came 13 s after it was asked for, just as the heard sites had named their last key. `AbsentKeyScan` never held it up. |
| The list's length | In check 14 a list had up to 13,800 windows, or 28 pages, and a page took 0.15 to 2 s. Faults came every 7 to 19 s, and the checker begins anew after a 503. So its "no answer for 40 s" had many pages that were answered. |
| The mailbox | A question waits behind its shard's unread reports. `PendingInAStormTest` has that case. |

## The workers' profile is flat
The storm with changes of rules ran once at 1e0f6229, with seed 9526, on eight cores, and with JFR in each coordinator. Nodes that outnumber the cores run without the optimizing compiler.
These are shares of the workers' 1,019 samples in Java code. Some weighing is done as a statement is applied, and counts in both rows.

| work | share |
| --- | --- |
| applying statements | 30% |
| evaluating | 20% |
| weighing | 16% |
| pages and other questions | 9% |
| listing pending windows | 6% |
| rescans | 6% |
| looking for known hits | 5% |

So no one part can give an order of magnitude. Of 76 further samples in native code, 34 were for pages, and 20 of those for overdue keys, each of which had its listed windows looked up by a scan of the store.

## Options
The times are of the simulated case, with processors 10 times slower, for all 16 pages after a burst of 7,500 events, and from 2 s after a takeover.

| option | burst | takeover | verdict |
| --- | --- | --- | --- |
| As before | 620 ms | 6,320 ms | |
| Find an overdue key's listed windows among the rows that the page has just read, and ask a shard again for three times its last part, not for a whole page | 620 ms | 6,320 ms | The second half was taken back. The first [shows in a real profile](long-rounds-in-a-storm.md#runs), and stays. |
| Also give questions a weight of 8 in the scheduler, in place of 1 (d4430bb5) | 540 ms | 6,520 ms | Taken back. |
| Make `AbsentKeyScan` live work (25 times slower) | 1,320 ms, as before | 15,220 ms, against 15,160 | Not kept. |
| Answer from the log's rows at once, with `"complete": false` | | | Not built. The last owner may have died with seconds of listing undone, so such a page can leave out a held window, against promise 5. |

With the weight of 8, one real run of the storm had 66 late alerts, 820 late held matches and no whole list for 71 s. The profiled run had 65, 176 and 40 s.
That does not compare the two: the later build had other changes too, and its acknowledgements took 419 ms at p99, against 67 ms.

## What is left
A new owner can't know that the log's rows are whole, so it waits for a replay from the checkpoint, which any undecided key can hold back.
We would next log a second beat, up to which every key that may be held has a row, be it only one that says `evaluating`. A page would then need only the mentions since that beat.
