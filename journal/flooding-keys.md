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
| | **drop it, and try again only if twice as much would fit** | a key that is too large alone is never tried again, and ends in a gap |

## What went wrong on the way

- A site read all of a key's pushed events for each fetch of 4,096. With 420,000 pushed, the new owner's fetches after a restart of all
  nodes made 55 of 56 ordinary alerts late, by up to 9.6 s, on a machine that was also overloaded. Such a key's pushed events are now sorted by time (`SeqsByTime`).
- The gap for a paused key named every site that had answered a pull for it. It now names those that hold what is missing.
- A key that rested under an alert was still weighed at its site, and pushed if it had just been read. [The scenario](../lab/src/test/scenarios/hot-key.txt) lost 450 pushes when that ended.

## What it does not do

- A ceiling is one number for all of a rule's filters. So a site can't say that its flood has no event for one step of a pattern, which would rule
  the key out at once. Under `probe_then_pump` such a phone is pulled until it is too large, and ends in a gap. A ceiling for each filter would cure that.
- Forty keys of 50 events a second each are not floods. Their source is charged for them.
- A shard still copies the references to a large key's events for each evaluation, and moves them when late ones are merged in. The budget bounds that at a million.
