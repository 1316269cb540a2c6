# A revision kept a certainty that rested on a removed site

## How it showed
Seed 2000800010104 of the ordeal found it. An alert was certain by the events of two sites, and left out a third. One of the two was removed, and the other was away when the third returned.
The revision gave probability 1 and named the removed site as `unheard`. Without that site the probability was 0.

## Cause
Of a certain alert the log [keeps only the evidence](revisions-by-any-owner.md). So a revision that needs the log takes the alert's probability over, provided that it leaves out no site that the alert counted.
That test saw only the sites that are left. Removed sites were added to `unheard` afterwards, when the revision was proposed.

## Fix
Such a revision now counts every removed site that its alert counted, and shows their events of the evidence. More events never lower a probability, so it is right whatever else those sites had saved.

## Cost
It is as of the instant up to which the removed site's events were logged, [like any revision that counts them](revision-after-a-removal.md#cost). If the returning site's events are all later, the alert stays unrevised, with its probability of 1.

## Test
`SiteListTest.aRevisionThatTakesItsCertaintyFromTheAlertLeavesOutNoSiteThatThisCounted`, with and without an event of the removed site in the evidence. Both cases fail without the fix.
