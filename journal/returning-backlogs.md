# Many sites that return at once

## The problem
When 80 of 400 sites returned together, [live statements waited up to 0.8 s](slow-sites.md#many-sites-that-return-at-once) in the shards' mailboxes. Each site's first credit was good for its whole backlog, and the guard withheld credit only from a site that had sent most of what waited.

## Options
In the simulator, twelve sites return to two workers that are five or fifteen times slower than real ones. The figure is the slowest alert of other sites.

| option | 6,000 pushes each, five times slower | 2,000 each, fifteen times | verdict |
| --- | --- | --- | --- |
| as it was | 5.2 s | 6.4 s | |
| A mailbox of their own for backlogs | | | An event that has reached its gateway must hold its windows, so each waiting statement would have to be indexed by key, and contexts, checkpoints and copies would no longer match what is applied. Not built. |
| One credit for all, which follows the shards' delay | 4.3 s | 5.6 s | Any credit is good for a whole report, so each site still sent one in each round trip. |
| The same, granted twice a beat, from 4,096 credits | 1.6 s | 1.8 s | A lone site's 3,000 pushes then met the old guard, and its held matches took 7.4 s (`HeldMatchesTest`). |
| That, without the old guard | on time | on time | Two cases of `FullQuotaTest` took up to 5.9 s, as one report takes their workers 0.7 s. |
| Both, from 32,768 credits | on time | late | A lone site's 16,000 held matches missed their 5 s. |
| **The same for three sites or more** (`BacklogPace`) | on time | not run | Chosen. One or two backlogs go as before, and the first burst takes a real core about 80 ms. |

Two reports for each beat are the least that a site gets, so it catches up however busy the shards are.

HURRICANE

## What stands in the way
- A backlog is still read in order, so on very slow coordinators its own few matches wait for all of it (`ListedBacklogWithAStandbyTest`).
- A gateway goes by its own shards. A teammate that is slower is protected only by the old guard.
