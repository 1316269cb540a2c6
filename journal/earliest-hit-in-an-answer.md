# An earlier hit that came along with an answer

## The problem

Once, on a busy machine, a rule with `QUIET` that was replaced during a cut alerted a key for a window 262 ms after the reference's.
The test's random calls have a fixed seed, so we could list the key's events. The right window ended at the second of two calls at the site that was cut off.
The alerted one ended at a later call at another site, and had counted both.

## The cause

An event that comes in the answer to a pull was under its site's ceiling, so its own windows were ruled out already. A coordinator therefore looks at them again only after the alert that it pulled for.
That saves a round trip. It took every message for such an answer that had the flag and closed no beat. But three kinds of events in such a message were never ruled out:

- A site gathers the small steps of a rule that catches up, and sends them along with the next answer. That was the case that we saw.
- A beat with many keys takes several reports, of which only the last closes it. An earlier one may also answer a pull. This needs no fault at all.
- After a higher allowance or a new rule, a rescan may not have come to the key yet.

The last two were found by reading, and not reproduced.

## Wrong guesses

The order "newest windows first", a returning site's snapshot, the distance of a key and the test's reference were all suspected, and had no part.
The simulator did not show the bug at first, since a catch-up takes no time there. With `catchUpSlowdown` and short steps, the seventh seed of the test's scenario had two wrong alerts among 116.
Several cases that we built by hand passed, too: the rescan for the new version happened to reopen the earlier window.

## Options

| option | |
| --- | --- |
| never put off a pulled event's windows | It is the simplest. But each such window reaches further back than the pull did, so an alert could wait for one round after another. Not built. |
| look for an earlier known hit before each alert | It misses a hit that needs events from before the pull. Not built. |
| have the site flag only pure answers | It leaves the rescans, and sites of older builds. Not built. |
| **check the premise at the coordinator** | An event counts as pulled only if it was saved by the site's watermark for every live rule of its lane, and no rescan is unfinished. |

`EarliestHitTest` fails without it. The history checker used to accept any alert that stood for a hit. It now also demands that the events which an alert has counted make no earlier hit.

## An earlier hit in the background

That check caught ordeal seed 1000049007, which alerted a key at 184,034 ms although it knew of earlier hits. All coordinators had been down for 40 s,
and the rule had two members in one lane, which met at 183,963 ms. We suspected the answers again, but a trace of the key's evaluations showed no put-off end.
The earlier member's evaluation had overrun its budget and moved to the background, which takes the ends out of the obligation.
`followsUndecidedVersion` looked only at those ends, so the later member went first.

It now counts work in the background as undecided, as the same check between two lanes already did. The price is that a key's alerts under a new version
wait for that key's costly windows under the old one. No other key waits. The seed is in `OrdealTest`.

That fix at first made every rule wait for an earlier version's background work. In `FloodingKeyTest` the later windows of a flooding key then expired too, and their gaps named sites that had no part in it. Now only rules with `QUIET` wait.
