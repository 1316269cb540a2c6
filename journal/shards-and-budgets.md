# Shards and budgets

## The problem

At 1ecc7e8 one thread read reports, evaluated keys, answered clients and sent heartbeats. One phone with 18,000 calls just under the threshold
stopped every alert for over 28 s. The coordinator looked dead, and its successor stuck on the same key. A second thread that claimed
"busy, but alive" had only made the stall official. Nothing used a second core, and a team that lost one member handed all its keys to another location.

## What we built

Keys are hashed into 64 shards. Each is an actor: a mailbox, and turns that one worker thread takes at a time. A shard has no thread or clock of its own,
so the simulator runs the same code. An evaluation is a pure function of an immutable snapshot of one key, and returns a `Decision`. That is what lets
it move to another thread.

Work is counted, not timed (`WorkBudget`), so a simulation stops where a real node does. A key that overruns its budget is evaluated again in the
background with eight times as much, and again, and each size has its own queue.

## Options

Only the chosen ones were built. The others were rejected on paper, for these reasons.

| question | chosen | rejected |
| --- | --- | --- |
| How is a costly key found? | By trying it under a budget. The failed tries add a seventh. | An estimate from the number of events. The cost depends on how near the threshold a window is: bounds settle most large windows at once. |
| How are costly keys ordered? | By the size of their budget, with threads for each size. | One queue by deadline. A key that needs a minute is always the most overdue, and would block one that needs 10 ms. |
| Who knows the owner of a shard? | Every teammate derives it from the same heartbeats. | A shard map in the log. If the dead node also led the log, an election and a commit across locations come before the takeover can begin, which is some 0.7 s more. Two owners are harmless, since the log refuses duplicates. |
| Which locations evaluate? | One. | All of them. Each site would report to three places, and the empty beats are a large part of the bytes on an ordinary day. |
| How does a site reach several owners? | Through one gateway, which splits its reports within the location. | A link to each owner, for the same reason. |

## What we got wrong

- **A fixed budget is not enough.** 2 ms for each of 10,000 due keys is 20 s. The budget now shrinks as the queue grows, and keys from short reports
  take turns with those of a flood.
- **Heartbeats had a thread of their own, but not a connection.** On real processes they waited behind large reports that were being decoded, and
  each takeover caused the next. The simulator charges nothing for decoding, and could not show it.
- **Pulled events were looked at again before the alert.** They leave the site room under its ceiling, so their windows must be checked anew, and that could
  take further round trips. It now happens after the alert.
- **An event that was fetched for a late window was forgotten again at once,** since it was old, and then fetched again.
