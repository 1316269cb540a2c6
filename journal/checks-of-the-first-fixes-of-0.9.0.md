# The checks of the first fixes of 0.9.0

## The rig

`insitu rig --phones 6000000 --history 0 --storm ordinary --lose 2=s7 --matches 20 --seconds 35 --kill 20=active-location`, three runs of each build in turn, on 32 virtual AMD EPYC cores. It is a cold start, so claims are most of the bytes. No alert was late.

| | 24b0b2c46 | with the fixes |
| --- | --- | --- |
| wire bytes per 1,000 events | 2,402 to 2,428 | 2,400 to 2,420 |
| cores of the active team | 1.82 to 2.13 | 1.77 to 1.97 |
| the slowest of 700 alerts, ms | 1,853 to 1,918 | 1,763 to 1,853 |

## Tests and checkers that changed

Testers and a reviewer (models) read these. None had written the change. Those that are not listed are as strict as before.

| what | their verdict |
| --- | --- |
| `GapCheck`, `Latenesses` | Looser. They accept a rule's gap at a site that may have missed a raise, even if nothing had expired. |
| `Mediation` | Looser. It also excuses "too old" at a quiet site that heard of a change on time. |
| `ActionCheck` | Stricter on puts. It now accepts `withdrawn`, `list_unavailable` while sites hold lost changes, and either result for an entry that expires during a put. |
| `TableMemoryTest` | Its expected failure became a check with a stand-in for the heap. Nothing tests `LiveHeap.hasRoomFor` itself. |
| `RestoredListsTest` | It runs only at level 15. `OneOrderTest` covers 16. |
| `CountedHeapTest`, `EqualMembersTest` | New cases were narrowed. Receipts are no longer held against the measured heap, and members' last-seen times are not compared. |
| `WebhookTest`, `SchemaRegistryTest` | Each had demanded a bug, and is as strict. |

## Leads that nobody has tried

- A node that fetches a snapshot waits 30 s for a dead source, even if the majority needs it. A mirror stays with a voter that gives none.
- A coordinator serves while it compares its records, by arithmetic for 17 minutes with 10 GB.
- A site that begins anew may answer from a list's first version until the latest arrives.
- After a `force-vote`, an alert may act before the restore's gap.
- `restore` of 0.8.0 failed once against this build, on an entry that begins with an apostrophe. An alert's reason may outgrow what a restore takes.
- Seed 5000000000151 has gaps that begin too early. The checker itself fails on 5000000000112 and 5000000000131. Thirteen of 85 such seeds were late.
