# On a site's full line, some answers never got their turn

The ordeal found it, with wide events. Seeds 200660000101 and 200660000115 became late by 1.3 and 0.8 s when [large messages began to be announced to more coordinators](sites-named-for-a-moment.md).
They were on time again without that change, but their traces showed three older faults. A fourth was noted by the author of [the pacing of large keys' pulls](pulls-of-large-keys.md).

## Causes and fixes

| cause | fix |
| --- | --- |
| A gateway that found the site overdue asked for reports again, while the first copies were on their way. The site merged the second copies into one message, which then began before the gateway's place and ended after it. The gateway could not use it and asked again, which went on for 3 s. | Reports that are sent again keep the bounds of the last 32 messages (`Feed`). |
| Urgent fetches went before urgent scans. A few wide keys kept lookups waiting for 5 s. | After an answer of 32 kB or more to a fetch, scans get a short turn (`Restater`). |
| A restatement can't pass a report, and a wide key's next slice was always ready before the line was free. A lookup waited for 1.8 s. | After a large report, slices wait for one urgent restatement, though for no more than 2 s (`Reporter`). |
| A key of over 2,048 events was answered only on a free line, so it could wait without end. | The oldest such pull is answered every 2 s, however busy the line is (`CostlyPulls`). |

## A healthy site was named
In seed 200083000003, wide fetches kept a site's scans waiting for 19 s, and the rules' status named the site as unreachable. A site that leaves a request unanswered for 10 s is left out unless it is busy, and that was judged by the number of its statements alone.
Scans now get their turn, and a site also counts as busy while its gateway says that large messages fill its line (`ReportReceiver`).
The test is `BusyLineTest.aSiteWhoseAnswersWaitBehindFewButLongStatementsIsNotNamed`. A stolen member can now put off its answers for two minutes with few long statements, as it could with many short ones.

## Test
`FullLineTest` has a case for each. Of the 24 seeds from 200660000100 on, ten were late before and seven are now. One of those, 200660000103, was on time before and is now 64 ms late.

## Cost
Wide and flooding keys are sent a little more slowly while a coordinator recovers. A full line takes one more large answer every 2 s, and other keys wait behind it.
After a short cut, a site sends up to 32 small messages where it sent one.
