# Compiling many of the largest rules holds up other alerts

## How it showed

Twelve nodes shared three cores. 38 rules of nearly 5,000 compiled tests each, over 980 uncertain columns, were put back to back, and other rules' alerts were up to 15 s late.
When their stream then gained a column, alerts were up to 35 s late, and some batches were not saved within 10 s. No node died.
With six such rules, put a few seconds apart, every alert came within 2 s, also when the stream gained a column.
Found while the [limit on one rule](rules-that-compile-large.md) was being tested.

## Cause

Nodes compile rules on their core threads. One such rule takes about a tenth of a second. A new column made every node compile all of the stream's rules again, in one step.

## Fix

A node compiles a rule's text only once (`LaneCompiler`, `CompiledRule`). It keeps the result when the rule comes into force, moves to another lane or ends, and when its stream gains a column.

Coordinators space out the puts of large rules (`PutPacer`), so that compiling takes about a twentieth of a core thread. A lower limit for the cluster would also have refused a large book of ordinary rules.

## Test

`LaneTest`, whose first test was expected to fail until now, and `PutPacerTest`.

## Cost

A cluster takes 2,500 compiled tests a second after the first 5,000, so a put of one of the largest rules can wait for 2 s. One that would wait for over 5 s gets 429.

## After a cut

A site that returned still compiled all the rules that it had missed in one step, and saved and reported nothing meanwhile. Forty of the largest take about 4 s.

Each `Adopt` entry of the site's log now compiles one portion of the new texts, the shortest first: about 2,500 compiled tests, or one large rule (`LaneCompiler.compileSome`). The leader repeats
the entry until none is left, with beats and saves between. Since the log decides the portions, all members have the same rules at each entry. To the coordinators, a rule that is not compiled yet is one that the site
has not opened yet. Nothing expires meanwhile, and a checkpoint takes the rest, as a member that replays from there starts with all rules.

A site's member that starts compiles its checkpoint's rules in one step. It serves nobody until then, and the other members go on.
A coordinator that starts or returns does so too, but it could be given shards meanwhile, since its heartbeats come from another thread. It now counts as warm only once it has compiled its catalog, and so leaves the work to a teammate that serves.
That change has no test, as compiling takes no simulated time.

`LargeRulesAfterACutTest` fails without the portions. The cost is one small entry of the site's log for each portion, and a new data format, since `Adopt` means something else.
