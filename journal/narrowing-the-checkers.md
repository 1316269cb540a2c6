# Narrowing the checkers that had become looser

A reviewer (a model) [listed](checks-of-the-first-fixes-of-0.9.0.md) five tests and checkers that accepted more than those of 0.8.0. Three excuses have to stay, each cut down to the promise that demands it.

| what | it accepted | it now demands | why anything is left |
| --- | --- | --- | --- |
| `GapCheck` | a rule's gap at any site that may have missed a raise, from over an hour before that raise | The site has saved an event of the rule's streams that the gap's windows need, and that had expired by the old lateness before the site can have heard. The gap begins at most seven minutes before the raise, and ends a window after what has expired. | A raise takes effect as the sites come to hold that much, and what has expired gets a gap. The checker of 0.8.0 would refuse that gap, and no seed had then drawn the case. |
| `Mediation` | "too old" by the lateness that the site had at its previous batch, however long ago | The faults can have kept the stream's first raise from that site for over an hour, and the row was an hour old by then. | The site must not accept an event whose windows have lost others, or save an id twice. It keeps the ids of a stream that has been late, so later raises excuse nothing. |
| `ActionCheck` | either result for an entry that expired during the upload that left it out | One result: `removed` if and only if the upload's own list of removed entries has it. | Nothing is left. |
| `ActionCheck` | `list_unavailable` on the log's own word that sites hold lost changes | Such a site also holds a version that the checker's replay never made. | An alert does not act while its list takes no edits. 0.8.0 did the same, but its ordeal never lost a list. |
| `ActionCheck` | the outcome of a deleted rule | As before, it is demanded in just that case, and refused in any other. | See below. |
| `TableMemoryTest` | a stand-in for the heap | A second case asks the real heap, and `LiveHeapTest` covers `hasRoomFor`. | |
| `CountedHeapTest` | no case for receipts | The case is back, with its old bounds. It failed, since a member whose pages lie on the heap did not count the receipts' slots. It now does. | |

With these checkers, 16 seeds from 5000000000000 on gave no wrong answer, and two of them were late. Twelve seeds whose rules act gave none either. We did not count how many of those had an entry expire during an upload.

## The result `withdrawn`

0.9.0 [stopped a deleted rule from barring](deleted-rule-went-on-barring.md), and gave that a new word. The OpenAPI file of 0.8.0 lists the words, so a client that was generated from it can refuse the whole page.

| option | why not, or why |
| --- | --- |
| Act again, as 0.8.0 did | Nothing could then stop a bad rule's backlog from barring phones. |
| `list_unavailable` | It tells a program that the bar was wanted, and is to be made up for. |
| **`removed`** | Chosen. It is not quite the same, since a person has removed the rule and not the entry. But it asks the same of a program: a person has decided, nothing was added, and no alarm rings. |

Only the word has changed. The stored outcome is the same, so old records open, and `reason` tells the two apart.

## The second reading
A model that had written none of these changes read the 51 tests and checkers that changed between 7200df77e and 2be0f1aea. It found eight places weaker.

| where | what had been lost | now |
| --- | --- | --- |
| `ClusterConnectorsTest` | the only check of a restore's warnings | `LostConnectorsTest` has it |
| `NewColumnDuringACutTest` | that no row is saved twice | restored |
| `Mediation` | A refusal was excused even after the site had shown that it knew of the raise. | The excuse ends there. |
| `OpenSeedsTest` | One seed might name healthy sites. | It may break no promise but the deadline. |
| `SiteLoadsTest`, `FloodedSiteTest` | a burst from all sites, and the check after 20 beats | restored |
| `LagStatusCheck` | An event that its site has lost completes no match. | The reader held that right. It has no unit test. |
| `OldIdsTest` | the case below level 17, where the bug remains | Left out, since raising the level is the fix. |

No test shows that a flood of keys which are only claimed spares other rules. It does not, and that is a known issue.
