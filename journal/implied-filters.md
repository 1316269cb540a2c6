# Filters for a larger language

**The problem.** Many real fraud rules could not be written: they need `OR`, `MAX`, money with decimals, keys of several
parts, or one step compared with another. Every construct needs an exact probability and a filter, and the rules that
already worked must not pay for the rest.

## What was chosen

**The simple forms stay as they are.** The parser gives `Rule.Having` or `Rule.Pattern` whenever a rule fits one, so those
keep their sliding tables and their filters. Only the rest becomes a `Rule.Compound` or a `Rule.Sequence`.

**A general rule borrows its filters.** `ImpliedRules` finds simple rules that hold in every world in which it does, and
`ImpliedFilter` uses their filters. Sites, links and coordinators see nothing new, and there is one more proof: the union
bound for `OR`. The price is slack. An `OR` of k uncertain bounds weighs events about k times too heavily, and a
comparison between steps counts only as far as it demands two distinct values.

**A `DECIMAL` is its digits, and a `BOOLEAN` is 0 or 1.** So storage and links did not change. Only reading and writing
text need the column's type. Arithmetic uses exact fractions, because an alert must not depend on the order of additions.

**A computed key travels with its columns.** A coordinator can't recover `card` from `LEFT(card, 6)`, and it has to see that a
pushed event has a key. That costs bytes for each push, and needed no change to the protocol.

## What was not built

These were reasoned about, and not measured.

- *One filter for an `OR` that adds up the shares of all its bounds.* It avoids the factor k, but a key at 60% of two bounds
  would look like a hit. With the highest share and a test for each bound, certain rules lose nothing.
- *Comparisons after an uncertain step.* Whether some true event of one step fits some true event of the next is the
  probability of a bipartite DNF formula, which is #P-hard (Provan and Ball, 1983). With only one `<` and one `<>` it needs
  just the best earlier event and the best from elsewhere. That is still a state for each pair of events, and so
  memory that a hot key could exhaust. It is refused until that can be bounded.

## Checks

Half of the property tests' random rules come from `RandomExtendedRules`. They hold both evaluators against the list of
all worlds, whose expressions are written a second time with other means, and hold every filter against hits that barely
reach their threshold. Ordeal seeds from 1,000,000,000 on draw the same rules.

One wrong guess: that listing the worlds would stay cheap. With square roots and time zones in every world, one
property took five minutes. It now remembers results, and lists a tenth as many worlds for these rules.

Another: that a borrowed filter can pass on all that it knows. A certain count says that room for less than one event is
useless, and sites then keep no allowance. But in the general rule most relevant events weigh nothing under that count, and
each of them now needed a claim, so sites took to pushing everything. On made-up payments at 400 sites, with about four
for each card, the rules of `examples/cards.sql` sent 1.2 times the bytes of `central`. Now that is passed on only if every
relevant event counts. On the first 10 minutes of that trace, the four rules by card then send 139,089 bytes, and `central`
388,266.

**That is not enough.** Over all 30 minutes they send 944,993 bytes against 1,025,695. After a burst in minute 14, sites
give up filtering for `trial_then_spend` and push everything, and stay so. These sites see only 12 events a minute, so
they have little credit to spend. The burst's cause was not tracked down. The two distinct counts also need a claim for
nearly every key. All of these figures are simulated, and busier sites were not measured.
