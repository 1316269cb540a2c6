# The pending list left out a busy key's later windows without saying so

## How it showed
An independent tester found it on real processes, with one site away and one key that had 400 events in its window. The list stopped 145 s before the key's last event, with no `next` and no `reason`.
Three of the four alerts that came with the site's return had never been listed.

## Cause
Of the windows with over 256 events, only one in each `WITHIN` is listed, since their probabilities cost too much. But the window that stood for the others looked like any other.

## Fix
The first such window is always listed, and with the reason `evaluating`, which tells a reader that it stands for others of its key (`KeyEvaluation.listPending`).

## Test
`PendingListTest.theHeldMatchesOfABusyKeyAreListedOrOneSaysThatItStandsForThem`. In the tester's case the list now ends with such a window. The three later matches still have no row of their own.

## Cost
While a site is away, listing a busy key reads up to 272 of its rows, where it read 16.
