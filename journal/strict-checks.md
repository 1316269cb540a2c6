# Checks that excused more than the promises do

## How it showed

Runs passed in which matches had no alert. Several checks had been widened after a run had failed.

## Fix

| check | what it excused | now |
| --- | --- | --- |
| `DeadlineCheck`, `TruthCheck`, `Lags` | a deleted rule's `gap` in place of a fresh alert or a revision; a gap outside the span of the lagging version | A gap stands only for a window that is an hour old. The system [was mended](deleted-lagging-rule.md). |
| the same, and `KeyFloods` | any `gap` for a key that floods; 3 s after a small burst; any gap at all in a run with a flood | The alert must come. It may be late only if its pulls are paced, and must be listed as pending meanwhile. |
| the same, and `Checker` | missed alerts and revisions, and a healthy `unheard`, where [a longer rule's events had expired](longer-windows.md) | Nothing. |
| `Checker` | a gap for fresh windows, after any outage | Every gap must end an hour before it is seen. |
| `StatusCheck`, `TruthCheck` | a site that a status named during any fault of a coordinator | Only a fault of that site is a reason (`Fault.maySilence`). |
| `IsolationTest` | 12 s for a giant key's verdict | The 8 s are back. |
| `LoadedTakeoverTest` | any late alert after a restart of all coordinators, and 15 s for those of the outage | None, and 5 s, in a test that is expected to fail. |
| `LaggingRuleTest` | an estimate in place of a refusal; a workload without the other rule's matches | The refusals are counted again, from the first batch on. The workload is back, in a test that is expected to fail. |
| `tools/promise-check` | a longer run, a later deletion, and a `gap` for missed matches | As it was before. |

One check was wrong. `LagStatusCheck` wanted a key's window to end within a second of the question by the clock of the node that was asked. In seed 600046 that clock was 1.3 s off, and the owner's had just been set right,
so the window ended at the true time. The check now takes either clock, with the same tolerance.

An independent reader then narrowed four more things.

- A flooding key that waits must be listed as `evaluating`, and not merely listed.
- The fault of one member excused naming its site for as long as the fault lasted. Now it does so only in the first 5 s, and just after its end, when the others may be electing a leader.
- With two sources, the test of refusals asked only for some refusal. Now the light source must never be refused, and every batch that is saved must be alerted within 2 s.
- A seed with tiny limits could be late for any reason. Now it must be on time with the usual limits.

## Test

`CheckerTest` shows that each excuse of the checker is gone.

## What is open

Each of these has a test that is expected to fail. A fix was tried only for the restart of all coordinators.

- **A key that is too large gets a `gap` and no verdict.** A coordinator holds a window's events in order to evaluate it, and one key may take a quarter of its budget. A fix must fold the
  slices into the evaluator as they come. `FloodingKeyTest.aKeyThatDoesNotFitStillGetsItsVerdict`, and seed 3 in `OrdealTest`.
- **A lagging rule can take a coordinator past its memory budget.** A key that another rule brings stays open until the lagging rule's watermark has passed it, at about 1 KB each, and pausing that rule only makes it
  wait longer. With a budget of 60 KB, a coordinator held 247 KB after five minutes, and 26 KB without the lagging rule. `LaggingRuleTest.aCoordinatorStaysWithinItsMemoryWhileAnotherRuleGoesOnMatching`.
- **After a restart of all coordinators, slow ones need over 5 s for the matches of the outage.** Alerts were up to 433 ms overdue at fbeb974, and over 3 s at 082dc9e, on coordinators that are simulated a hundred times slower than ours.
  The step between the two is f075d86, but it adds no work. It shifts the timing, so that the first page of the replay is a third shorter, and one match's key is named in the second page. That key then waits
  5 s in its shard's queue of lookups, which moves by one slot in a round trip while the coordinator is short of time. Looking up four slots at once, or holding the snapshots back, made live alerts late instead.
  A fix must put the keys of the outage before those that were decided before it.
  `LoadedTakeoverTest.noAlertIsLateAfterAllCoordinatorsRestart`.
- A key with 45,000 events waited over 8 s for its verdict. That has been [mended since](pace-of-a-giant-key.md).
