# Several streams in a pattern

## The problem

A SIM swap and the payment that follows it are events of two streams. Evaluators, filters, links and the coordinators' state all know one schema for a lane,
and positions of columns are stored in sites' logs and in alerts. So those positions must not move when one of the streams gains a column, or a hidden one for a list.

The options were weighed by reasoning. Only the last was built.

| option | why not |
| --- | --- |
| An event carries its stream | It would pass through five codecs, the packed keys and every evaluator |
| The streams' columns one after another | A new column of the first stream moves all of the second's |
| A hidden stream in the catalog, which gains columns as they come | Positions would depend on history, so the merger of two catalogs after a restore would have to reconcile them |
| **The streams' columns in turns** | chosen: a position follows from the stream's own, and the row type from its name, such as `ports,transfers/customer` |

The price is a row as wide as the number of streams times the widest. A site wraps its events without copying, and a push carries only the columns that are read.
The coordinators' shards needed no change.

## What was measured

[docs/costs.md](earlier-costs.md#several-streams-and-days) has the bytes against `central`. We have not simulated days of traffic at 400 sites.

Fourteen rules of a fraud desk ran together on three real sites, through the kill of a site's leader and of a coordinator, the loss of each disk of one site in turn, and the kill of all nodes.
All 97 alerts were the reference's, and the slowest was raised 906 ms after its acknowledgement. One rule, for calls at night, had no match at that time of day.

## What the tests found

- The cost of a `PERMUTE` was worked out as if one event had the uncertain columns of all streams, so rules were refused at up to 82 times the limit. It is now the dearest stream's.
- `JoinMeaningTest` holds a join against the same rule on one stream with a column for the origin. Its first failure was no fault of joins. A cache of masks did not tell
  the two outcomes of an uncertain boolean apart, so `CASE WHEN risky THEN size END` had a wrong probability. No single test could read both kinds of column before `CASE`.
- The ordeal's 32 seeds from 950000000010 had 16,028 alerts and broke no promise. In an earlier run of 60, with other rules and code, one seed named a healthy site as unheard under a rule on one stream.
  We did not find out why. Fifteen more failed there, at least mostly because the checker did not yet know the rows of a join.
