# The pulls of large keys held up a site's reports

An independent tester found the delay, with some fifty keys of thousands of faint events each that crept over their thresholds together.

## How it showed
Other keys' alerts took up to 3.6 s on eight cores. In a trace on four, a site closed no beat for 2 s while it sent one answer of 15,000 events.

## Cause
A site answered all waiting pulls in one report. The next beat, and every later answer, waited until all those events had been read, logged and sent.
Meanwhile the coordinator repeated its pulls, and the site worked each copy out again, which made the next report slower still.

## Fix
A pull that reads more than 64 events waits in `CostlyPulls`, where a repeat takes the place of the pull before it. A report answers the cheapest of them, up to 2,048 events.
While the line is free, further reports follow at once, and each of those also answers the pull that has waited longest.

## Test
`CostlyPullsTest`.

## Cost
Many large keys get their verdicts one after another, in a few more reports. [While a site's line is never free](turns-on-a-full-line.md), the oldest pull is answered every 2 s.
