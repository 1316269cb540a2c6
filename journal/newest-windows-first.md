# A key's newest windows waited behind its oldest

## The problem

After a takeover, a large key's newest match came 94 s late, since its old windows were fetched first. Asked for directly, it came in 0.9 s.
An obligation has one span of ends, one pull and one evaluation in the background, and its key has one fetch. Each of them held up all later ends.

## Options

| option | why not, or why |
| --- | --- |
| Evaluate the newest first | Under `QUIET` that raises other alerts than the reference does. |
| A second obligation for each rule | Checkpoints, parking, listing and gaps would all have to know of it. Not built. |
| Put the old ends aside while there are new ones | A key that keeps flooding would never get to them. Not built. |
| **Evaluate the newest once more, beside the rest** | Chosen. It only brings alerts forward, so nothing else needs to know. |

## The design

While an obligation waits for a fetch or for its own cost, each of its turns also evaluates the ends of the last 16 s, and a `QUIET` before those (`NewestWindows`). They have a pull of their own.
An alert is raised only if no older one could stand for it: a whole `QUIET` before it has no hit, or a logged alert already parts the two.

In `NewestWindowsTest` four cases had no alert within 2 s before, and all have now. That is simulated; we did not repeat the run on real processes.

## What is left

- The newest windows get only a turn's budget. If they are large themselves, they still wait.
- So they do if the old events lie within a window and a `QUIET` of them. `NewestWindowsTest.itDoesNotIfTheFloodsAlertEndsItsQuietJustBefore` is expected to fail.
- A match of late events does not count as newest.
