# A costly key's alerts were lost with the log's leader

A tester (a model) paused the alert log's leader for 3 s while costly keys were being worked off. Up to 869 of 9,000 hits got neither an alert nor a gap.

## Cause

The ends of a lost or refused proposal are opened again. `RuleEvaluator` took them from their obligation, saw that the key had work in the background, and returned without them.
Only the ends of new statements were kept for afterwards. So the same befell ends that had waited for a lookup.

## Fix

The one place that takes an obligation's ends now hands them all to its background work, which has them evaluated when it is done.

Reading the other paths of a proposal led to three smaller changes, which have no test of their own:

- Under `QUIET`, a proposal also stands for earlier ends of the evaluation that raised it. Those are now opened again if it is lost, and a checkpoint names them.
- A lost proposal's ends are opened before the turn looks for ends that have expired, so that those get their gap.
- `ProposedAlerts` took every proposal that was no longer due for logged. That lost no alert, since the key's turn asks the log itself, but it counted refused alerts in the latencies.
  It now asks the log too, and `isDue` has all of the log's refusals.

A key whose proposal is lost pays for one more evaluation. Nothing changes without a fault.

## Test

`LostProposalsTest` ends a shard's appends and background tasks in random order, and fails a third of the appends. Without the fix it misses hits with and without `QUIET`, and under `SETTLE`.

## Why the ordeal missed it

Its costly keys had few hits, and an append seldom failed during their work. The seeds from 990,000,000,000 on have both. With assertions on, `WindowAudit` also checks in every test that no turn drops an end.
It compares spans, so it would miss a hole in the middle of one. With the fix taken out, it stops two of the first twelve such seeds.
