# Layers of the coordinator

## The problem
One module had 46,000 lines, and 23 of its 27 packages formed one cycle. Packages were named for features, so each held a feature's replicated state beside its live work.
`catalog` had both the `Rulebook`, which everything reads, and the `RuleSupervisor`, which reads everything.

## What the graph showed
We expected to invert dozens of dependencies. Among classes, the largest cycle had 79. But once each class was placed by what it depends on, and not by its feature, only 13 references still ran backwards:

| cause | references | cut |
| --- | --- | --- |
| the state machine made the handlers of cases and restores | 3 | `Casework` adds them, and cases listen for alerts |
| a constant lay with its main user | 3 | moved down |
| `OwedWork` and `HeapUse` read a lane themselves | 6 | the caller counts, and hands in numbers |
| a record was nested in the class that read it | 1 | moved to the class that writes it |

Those cuts came first, as small commits. The move itself then changed only packages, imports and access. A script made it from a table of classes, so it could be rehearsed with all tests while other work went on.

## Options for casework
| option | against |
| --- | --- |
| Leave cases in the state machine. | Detection would go on depending on backups. |
| Find handlers by `ServiceLoader`. | A missing jar would silently give one replica another state. |
| **The server calls `Casework.openLog`.** | Readers ask the log for a handler by its class. |

The audit trail stayed in `alertlog`, since every client's change writes it in the same batch.

## What it cost
About 390 classes and members that were private to a package are now public, most of them in `lane` and `rules.probability`. Java has nothing in between, short of its module system.
The layers are therefore held by `ArchitectureTest`, which also forbids cycles.

## What is left
The engine has about 34,000 lines with the standby, against an aim of 30,000. What only hurries a cold load is the first candidate to go.
`PendingRows`, `UnrevisedAlerts` and `GapHandler` now lie together in `alertlog.owed`, but are still three tables.
