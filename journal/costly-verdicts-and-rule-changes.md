# Costly verdicts and changes of rules

## The problem

Four cards near the threshold of a rule with two uncertain sums stopped all alerts. The search for open windows
called the filter with an unlimited budget, so exact evaluation ran in a shard's turn, where nothing can cancel it.

Background work was also kept by the name of the rule. While one version was in the background, the next was skipped, and
a late batch across a replacement lost its alert without a trace. The ordeal only ever added rules, so it could not see this.

## What we chose

- **No evaluation without a budget.** Passing the budget at that one call would have left the next such call open. So the
  overloads without a budget are gone. A budget of over a second must be cancellable, and only `BackgroundWork` may make one.
  Testing a single event can take a millisecond, so coordinators pay for that from the budget too.
- **Background work belongs to a member of the lane,** and is cancelled only when that member changes.
- **A deleted rule gives up a verdict after 10 seconds.** It used to give up after a tenth of a second of work, which dropped
  alerts that could have been on time. With no limit, deleting a rule would not stop its cost for an hour. At first it gave up without a word, although a match that was complete while
  the rule was live is owed an alert. The work now stops only once the log has a `gap` for its windows, so a takeover can't lose both.
  Since then it [goes on until they have expired](deleted-lagging-rule.md).
- **One ordeal in four replaces and deletes rules,** with late batches on both sides of each change of a costly rule.

## What we got wrong

- We first made a version wait while its predecessor was in the background, to keep the order of alerts under `QUIET`. Its
  waiting woke the key at each beat, which started the predecessor again, and an alert came 26 s late (seed 507).
  A window that is being evaluated counts as pending, so a later hit may now be alerted ahead of it.
- The ordeal's first batches were one burst around each change, and we saw no seed catch the lost alert with them. With a second
  burst well after the change, 4 of the first 24 seeds that change rules catch it.
- The ordeal then found three older faults. While a rule was opening, its costly verdicts were started again without pause, because
  their watermark was compared with that of the lane (seed 25 with `--apart`). An alert that was dated ahead was revised under the version that had since taken over its
  window. And for two seconds after a replacement, a rule's status overlooked sites that only the old version covered.
