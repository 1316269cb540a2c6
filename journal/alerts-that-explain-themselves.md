# Alerts that explain themselves

## The problem

An alert for a sum over 30,000 showed four events that came to 16,000, and no total. The evidence is cut to eight events, and only
the owner of the key ever sees the rest, for a moment. So what explains an alert has to be worked out then, and stored with it.

## What is stored

| option | for | against |
| --- | --- | --- |
| Only the means, with names and bounds looked up in the rule when the record is served | 8 bytes for each total | A record outlives its rule's text after a restore, and would then read differently at the same offset. |
| **The names, means and bounds** | A record needs nothing else, in Kafka or at a webhook too. | About 60 bytes on disk before compression, for the main rule. |

The names cost next to nothing between locations, since the link's text model has seen them. The rule's demands could not be shown as they
are: they are scaled to whole units, `> 2400` has become 2401, `MAX(x) > 5` a count, and one that another implies is dropped. So the parser
now keeps each aggregate as it was written (`Total`). The evaluators' own moments were no use either, since they cap each amount at the bound.

## A wrong belief about the link

We expected the summary to make each alert dearer, and measured it on 500 made-up alerts of four events through `EntryModel`:

| | bytes an alert |
| --- | --- |
| as the old test made it | 54 |
| as an owner really proposed it, before | 241 |
| with its summary, now | 69 |

An owner adds its count of seats to a proposal, and the link's model did not code that field. So the check that an entry comes out the same
always failed, and the entry followed again as plain bytes. The test had used alerts without seats. The new form codes them. That alone
saves 187 bytes, and the summary costs 15 of them. A cluster at feature level 8 still sends the old form.

## The work

Totals are one more pass over the counted events, for each aggregate. A key with no `QUIET` can raise an alert for each event, so the
pass is over the events that the verdict used: for a certain match that is a tail of the window, and `complete` is false. The pass is
charged to the verdict's budget, and stops at half a millisecond plus what the verdict has cost. A distinct count remembers 32,768 values, since a
window may be larger than the heap.

It is not free where tests are dear. With 70 `LIKE` tests an event and 1,000 overlapping windows, `HeldWindowsTest` missed its five seconds when
the totals first landed, and passed again once an evaluation went on after a key's last alert instead of rereading. The evaluators share work between overlapping windows, and the totals don't. That is the place to look if a backlog of alerts is slow.

## Steps

The evidence of a pattern already began with one match. In time order those events are the steps, so only a `PERMUTE` needs a search,
among at most 24 orders. Naming each event by its likeliest step would have been simpler, and wrong for a call that fits two steps.

The checker of the simulations now holds every `event_count` against the reference: equal if the alert is complete, and no greater otherwise.
