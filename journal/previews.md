# One site's full line held up the alerts of all

**Found by** a tester (a model), and shown by `LateAlertsTest`.

## How it showed
One site saved 450 calls with keys of a thousand characters. Their reports took its line for 2.5 s, and a match at another site took 3.0 s. The status of any key answered 503 meanwhile.
It was the same while a site's reports waited for [credit](credits.md).

## Cause
An alert has one `as_of`, so it waited until every heard site had closed its beat, and that came only after the burst. So did the site's answer to a pull, which is needed wherever the site has an allowance.

## Options
| option | why not, or why |
| --- | --- |
| Name the site | It is well, and [doing so once made the full size collapse](frontiers.md#taken-back-a-hit-does-not-wait-for-a-late-site). |
| Send short keys' statements out of turn | Lost reports, restatements and checkpoints all rest on one order. Not built. |
| Put off the checks of long keys, as a lagging rule does | It helps no burst of short keys, and a new leader would have to find those keys again. Not built. |
| Send ahead which keys the waiting reports speak of | Built first. The match still took 3.0 s, as it waited for an answer that said "nothing here". |
| **The same, with those answers** | Chosen. The match takes 1.0 s. |

## Fix
When a beat or an answer joins reports that wait at the site, its feed sends a *preview* ahead of them (`Previewer`). That has the slots of the keys of which they say more than limits, and the limits of all other keys.
An owner applies those limits at once, and counts the beat as closed for each key that is not mentioned (`Previews`, `EvaluationContext.forKey`). [The proof](../docs/proof.md#previews) says why that changes no verdict.

A link's outbox took each statement for ten bytes, so it let in megabytes of long values before it seemed congested, and no preview could have passed them. It now counts long texts.

## Test
`FullLineTest` holds each alert against the calls that were saved by its `as_of`, with and without a fault. Without previews, five of its ten cases fail for lateness. If the slots are ignored, four fail for a wrong probability.
`LateAlertsTest.aBurstOfLongValuesDelaysNoMatchElsewhere` was expected to fail, and passes.

On real processes, with nine nodes on four busy cores and lines of 1 Mbit/s, 2,200 long keys took one site's line for 18 s. Three matches at the other site meanwhile took 2.0, 0.6 and 1.2 s. That is one run, with none before the fix.

## Cost
A site that keeps up sends none. Otherwise a key takes two or three bytes more, and a limit is sent twice. That stops at 128 kB until the site has caught up, so previews can't keep a line full. They need feature level 13.

## What is left
- A match still waits if the burst's site has a new event or a claim of its key. So does a match behind the backlog of a cut (`LateAlertsTest.aMatchBehindABacklog…`).
- All alerts wait once previews have stopped, which is after about 60,000 statements, or at a report that changes an allowance or a rule's watermark.
- Rules with `SETTLE` and revisions go by the watermark of all keys.
- A site that is short of processor time has no reports to preview. See [frontiers](frontiers.md#taken-back-a-hit-does-not-wait-for-a-late-site).
