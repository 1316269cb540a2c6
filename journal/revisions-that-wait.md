# Revisions that wait for a second site

## The problem

An alert leaves out site A and counts site B. B is cut off, and then A returns with events in the window. The revision used to wait for B, or until the
window was an hour old. That had two costs.

- The wait lived in the owner's memory. If A left again and the shard moved, the next owner knew neither A's events nor that A had been back. The log then had no revision, and
  no `gap` either if B's events were more than a minute or two older than its cut.
- The window was evaluated at every beat, with its evidence, only to find that B was still away. One seed of the ordeal took minutes for that.

## The options

They were weighed by reasoning, and only the last was built.

| option | what decided |
| --- | --- |
| Write "A has been back" to the log | The next owner would know that a revision is due, but would still lack A's events. |
| Write each site's events of the window to the log | It covers every order of faults. But a flood or a hot key would put millions of events into a log that crosses the wide area, and they would need a store of their own. |
| Revise at once, and name B as `unheard` | The revision would drop events that the alert counted, and often be no hit at all. |
| **Revise at once, as of B's last report** | It is what the hour's wait ended in anyway. The revision is the durable record, so nothing else needs to be. |

Such a revision counts all that the alert would have counted with every site heard. It leaves out only events that were saved after B's last report, and so after the alert.

## When the owner lacks B's events

That happens if it took the shard during B's cut. The second option was therefore [built after all](revisions-by-any-owner.md), for the alerts that leave a site out.

The revision can still have to wait, if A's events were saved after B's last report. The owner then keeps only the record's offset until the set of unheard sites changes.
It also notes that each site which is away owes a `gap` from that window on, in case it returns too late. The log does not record that a returning site had no part in an alert, so after a takeover such a `gap` can begin earlier than it needs to.

`RevisionTest` has the cases.

## An alert that ends after its version does

Events may be dated a minute ahead, so a version can alert on a window that ends after its own replacement. Sites read no such event for a retired version, and the alert was never revised.
These options were also weighed by reasoning.

| option | what decided |
| --- | --- |
| Retired versions go on filtering for another minute | Deleting a costly rule would not end its cost. |
| Put the change off until the last such alert has ended | A sender's wrong clock would hold up a change of rules. |
| Revise under the version that took over the window | The revision has the alert's `id`, which names the old version. A deleted rule has no successor. |
| **A retired version still reads what was saved before its end** | It had read those events already while it was in force, so later traffic costs nothing. |

The revision is then as of the last beat before the version ended. The checker used to excuse a missing revision of such an alert, and no longer does.
