# What a match is, and how its probability is found

[docs/rules.md](../docs/rules.md) states the semantics. This is why they are what they are, and what the evaluator costs.

## The semantics

"Fraud with probability 0.8" has several readings. We fixed on one; the case for it is reasoned, not measured.

**Round each score first,** and run an ordinary rule. Then four calls at 0.51 are certain fraud and a hundred at 0.49
are none, and the threshold says nothing about the alert.

**Score each combination of events** by the product of its chances, as pattern engines with uncertain input often do.
Ten calls at 0.7 almost surely contain two premium ones, yet no pair scores above 0.49. The number of combinations
also grows exponentially with the length of the pattern.

**Possible worlds,** as in probabilistic databases (Dalvi and Suciu, VLDB 2004) and on streams in Lahar (Ré et al.,
SIGMOD 2008): the probability that the rule is true of the window, in whatever way. It is the question that an analyst
is asking, and it has one answer for each window. Its price is that exact answers are #P-hard in general, and for
`HAVING` that depends on the aggregate (Ré and Suciu, VLDB Journal 2009). So the language is cut to what a table of
bounded size can do, and the rest is refused when the rule is written.

Two more restrictions carry the rest of the system. Rules are monotone: no upper bounds, and no "not followed by". So
an alert never waits for a watermark and is never withdrawn, and part of a window is a lower bound on the whole. And
values are independent. Real scores of one phone's calls are surely correlated, so the probability is that of the
model, not of the world. Independence is what makes both the table and the sharper filters valid.

## The evaluator

**One event.** Uncertain columns that are summed, or tested in separate places, are tried in every combination. The
rest of the predicate is then a formula of independent parts. Negations are pushed to the leaves and products stop at
the smallest double, because relevance means "above 0" and 1 − (1 − 1e-200) is 0.

**Patterns** look as if they need the joint chance of all the steps that one event might satisfy. They don't. Taking
each step as early as possible is best in every world, so a world has one next step at each instant and asks about no other.

**Aggregates** use a table of partial totals, each capped at its need. Taking events one distinct value at a time
reduces `COUNT(DISTINCT)` to a counter and one bit. Only rows and ranges with mass above 1e-26 are touched, and a demand
that fails with a chance under 1e-15 is left out.

Most calls only ask whether a window is, or may be, a hit. They go through bounds from moments (Markov, Cantelli,
Bernstein, Berry–Esseen), then each demand alone with its amounts rounded up and down to a grid of about 40 cells, then
grids 8 times finer, and only then the joint table. A bound decides only outside a margin of 1e-9 around the threshold,
so the quick answer and the exact one don't disagree.

## Measured

These are from a throwaway timing loop at commit 85c6f96, one thread, on a machine that was busy with other work. Runs
of the same code differed by a factor of 2, and more on the hot number's `isHit`; each figure is the better of two runs.
They show orders of magnitude. The options were switched by changing one constant in `Tally`.

An ordinary window has 40 or 400 calls at two sites, scored like the public traffic. A storm window adds four calls of
700 s at about 0.93, which puts it near the threshold: the mean probabilities were 0.75 and 0.82.

| `premium_roaming`, microseconds a window | 40 calls | 400 calls |
| --- | --- | --- |
| ordinary, `isHit` | 1 | 10 |
| storm, `probability` | 220 | 1,650 |
| storm, `isHit`, without grids | 70 | 860 |
| storm, `isHit`, with grids (chosen) | 15 | 470 |
| storm, `mayHit` with 30 s unseen, without grids | 75 | 630 |
| storm, `mayHit` with 30 s unseen, with grids (chosen) | 8 | 240 |

Of the 200 storm windows with 40 calls, 3% were hits. With 30 expected seconds unseen, weight alone left all of them
open, at under 1 µs each, and the envelope left 8.5%. With 400 calls, 60.5% were hits and the envelope left 74.5%.
An open window costs bytes between sites, so the envelope is worth its time.

| distinct callers, milliseconds a window | 6,500 calls, 5,000 needed | 64,600 calls, 50,000 needed |
| --- | --- | --- |
| `probability`, one coin at a time | 3.5 | 61 |
| `probability`, by halves (chosen) | 1.2 | 20 |
| `isHit`, for probabilities of 0.84 and 0.81 | 0.25 | 3.4 |

## Where it is slow

- Grids gain less than a factor of 3 on 400 calls near the threshold, where the finer grids or the joint table are
  needed anyway. Such windows go at thousands a second, not tens of thousands.
- A large sum near its bound: `SUM(duration) > 800000` on 6,500 calls took 0.44 s for `probability`, though 0.15 ms for
  `isHit`. Convolving by FFT should help, but its noise lies far above the mass that is trimmed. It was not tried.
- Nothing is incremental. Each call reads its whole window, so the caller must not ask once for each event of a hot key.

## What the tests found

The evaluator and the reference are both held against a plain enumeration of worlds, on random rules, within 1e-12.
Filters are tried at the highest threshold that leaves each window a hit, and on random splits of it into known and
unseen events. These properties found no bug in the engine, so we checked that they can. Each of five planted bugs
failed them: a budget 0.01% too high, an envelope without its slopes, a grid that rounds only down, two steps taken at
one instant, and a column tested twice taken as two independent ones.

The table of error messages found one bug. After `WITH PROBABILITY >`, the hint was "expected AND or WITH", because
the set of tokens in ANTLR's exception can date from an earlier choice. The hint now comes from the parser's own state.

Jazzer ran on the parser for 10 minutes, 3.1 million inputs from two seed scripts, and found nothing, so only the seeds
are kept. To run it again: `JAZZER_FUZZ=1 mvn -pl rules test -Dtest=ScriptFuzzTest`.
