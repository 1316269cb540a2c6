# A key that floods

**The problem.** A real site gets all its calls through one gateway. When that relayed 4,000 long calls a second of one phone, the key was
watched, so each call was pushed. Admission charged the gateway for them and refused it, with all its ordinary calls. The coordinator's memory
filled, and since pushed events stay for long, the refusals went on after the flood had stopped. The source gave way, although one key was the cause.

## The design

[architecture.md](../docs/architecture.md#a-key-that-floods) has the steps. They add no message: a site could already lift a ceiling, and a
coordinator already pulls whatever a ceiling leaves in doubt.

| question | option | |
| --- | --- | --- |
| What becomes of the flood's events? | refuse the batches that hold them | not built: the gateway's other calls are in the same batches |
| | push them slowly, behind all else | not built: the site could not close a beat until they were sent, or the invariant would break |
| | **lift the ceiling, and wait for a pull** | the invariant holds at once, and the coordinator sets the pace |
| How does a member tell? | from the key's terms | not enough: whenever pulls catch up the lift is gone, and the source would be charged again |
| | **a leaky bucket of the new events that the log shows pushed** | the same on all members, and it empties 40 s after the flood |
| How far does a lift reach? | for ever | not built: the key's ends would stay open after the flood, until a pull that may never be affordable |
| | to the site's newest event | built first. One event that was ten minutes late then reopened ten minutes of ends, and took five rounds of pulls (seed 51 of the ordeal) |
| | **over the windows that hold the event** | |
| In what order is a pull answered? | newest first, as giant keys were | nothing is decided until the whole span has come, which a flood that goes on prevents |
| | oldest first | not built: a crowd's next alert would wait for ten minutes of calls, of which the last few thousand prove it |
| | **outward from the first end in doubt** | the span that is promised grows with each slice |
| What if the window does not fit? | stop pulling, and keep what has come | not built: a quarter of the budget would be held for an hour, for nothing |
| | drop it, and try again once there is room for twice as much | built first. A key that was too large alone ended in a gap. It is still done if the disk is full |
| | **[put it on the disk](keys-larger-than-the-heap.md), and fold it a page at a time** | the verdict is exact, and the heap holds a few pages |

## Measured

On real processes, three sites with heaps of 1 GB shared eight cores of a busy machine. One gateway relayed 4,000 long calls a second of one
phone to one number, among 1,000 ordinary ones, for four minutes and in another run for eight. No batch waited for 2 s, during the flood or after it,
and no ordinary alert was late, also after a restart of all nodes.

| key and rule | outcome |
| --- | --- |
| the phone, `premium_roaming` | ruled out by the other two sites |
| the number, `hot_number` | alerted about 70 s after its match, once some 200,000 calls had been pulled |
| the phone, `probe_then_pump` | paused at about 420,000 calls, when the coordinator held 111 MB. In the other run it held 2.4 MB after the pause. |

In the simulator, nine of 50 sites on lines of 1 Mbit/s were flooded with 28,000 calls a second in all, for 40 s. A coordinator with a budget of 105 MB held
at most 84 MB, and 0.3 MB a minute after the flood. No ordinary alert was late. `FloodingKeyTest` has smaller cases of this kind.

The ordeal lowers the limits in three seeds of sixteen (`KeyFloods`). In about 450 such seeds every match had its alert or a gap. We first held flooding keys
to the 2 s there as well. That was wrong, since a lift costs a round of pulls that a push does not, so they now get a second more where pulls are not paced.
The checker grants that only once a single site has saved more than a burst of the key, since no key can flood before.

A flood of 120,000 matches of different keys is no worse for it. On that machine 4 and 5 of about 140 ordinary alerts were late, the slowest taking 2.9 s, against 3 of 122 and 2.6 s before the change.

## What went wrong on the way

- A site read all of a key's pushed events for each fetch of 4,096. With 420,000 pushed, the new owner's fetches after a restart of all
  nodes made 55 of 56 ordinary alerts late, by up to 9.6 s, on a machine that was also overloaded. Such a key's pushed events are now sorted by time (`SeqsByTime`).
- Eight keys that did not fit together were all paused in the same second, and none was tried again. The budget now counts each pause and retry at once, so they are decided in turn.
- The gap for a paused key named every site that had answered a pull for it. It now names those that hold what is missing.
- A key that rested under an alert was still weighed at its site, and pushed if it had just been read. [The scenario](../lab/src/test/scenarios/hot-key.txt) lost 450 pushes when that ended.

## What it does not do

- A ceiling is one number for all of a rule's filters. So a site can't say that its flood has no event for one step of a pattern, which would rule
  the key out at once. Under `probe_then_pump` all the calls of such a phone are pulled before it is cleared. A ceiling for each filter would cure that.
- Forty keys of 50 events a second each are not floods. Their source is charged for them.
- A shard still copies the references to a large key's events for each evaluation, and moves them when late ones are merged in. The budget bounds that at a million.
