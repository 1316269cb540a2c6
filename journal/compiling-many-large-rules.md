# Compiling many of the largest rules holds up other alerts

This is still open.

## How it showed

Twelve nodes shared three cores. 38 rules of nearly 5,000 compiled tests each, over 980 uncertain columns, were put back to back, and other rules' alerts were up to 15 s late.
When their stream then gained a column, alerts were up to 35 s late, and some batches were not saved within 10 s. No node died.
With six such rules, put a few seconds apart, every alert came within 2 s, also when the stream gained a column.

## Cause

Nodes compile rules on their core threads. One such rule takes about a tenth of a second. A new column makes every node compile all of the stream's rules again, in one step.

## Fix

None yet. [Compiling was made cheaper, and one rule's limit was halved](rules-that-compile-large.md), which mended the case of a single rule. A lower limit for the cluster would also refuse a large book of ordinary rules.
A lane should keep its compiled rules when its stream gains a column, and new rules should be compiled before a core is given them.

## Test

`LaneTest.aColumnThatNoRuleReadsCompilesNoRuleAgain`, which is expected to fail.

## Cost

None.
