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
A node that starts, or a site that returns from a cut, still compiles all the rules that are new to it in one step.
`LargeRulesAfterACutTest` shows that, and is expected to fail.
