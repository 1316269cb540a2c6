# Short rules that compiled to hundreds of megabytes

It was found by the review of commit 6c9dd5b.

## How it showed

Four accepted rules of 59 KB, each with an `IN` of 11,500 numbers and 100 aggregates, exhausted a heap of 1 GB at every coordinator, and again at each start.

## Cause

The `WHERE` is compiled anew for each aggregate, several times over, and every copy built its own set for each `IN`. Numbers with one hash code made that quadratic too.
Each copy also kept the rule's text as its name, and each filter of a pattern compiled all of its steps again. No limit counted any of this.

## Fix

An `IN` has one sorted index (`Constants`), which all copies share. Copies are named by a digest of the text. A rule's filters share its evaluator and measures.
What is left grows with `CompiledSize`, which is counted before anything is compiled. A rule may have 5,000 tests, and a cluster 200,000, retired versions included.
The compiler no longer searches for a good shape once a rule is sure to be refused.

A review found an accepted rule over 980 uncertain columns that made other rules' alerts 16 s late, with twelve nodes on three cores. Nodes compile on their core threads, and sorting the rule's tests into
independent groups took quadratic time. That is now linear for such a rule, and the limit for one rule was halved. The same rule at the new limit left every alert within 1.9 s.

## Test

`CompilingTest` and `HeldRulesTest.shortTextsThatCompileToMuchAreCounted`. The rule above now takes 0.9 MB. Rules of four times the limit took 10 MB and under 2 s to compile. None took over 730 bytes a test.

## Cost

Two new limits, which answer 422. An ordinary rule has 10 to 100 compiled tests. `IN` is a binary search.
