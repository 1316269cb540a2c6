# A revision showed too little, or kept a lost certainty

## How it showed
In seed 2000800020068 of the ordeal, a revision after a site's removal showed three of its pattern's four steps. In 2000900000044 one lacked a step after an accepted loss, and in 2000447100056 one showed no event at all.

## Cause
Only some pushed events come with all their columns. An alert waits until its sites have sent enough of those, and a revision did not. It mostly inherited the alert's.
After a loss all lanes begin anew and those are forgotten, and after a removal another event can take a step's place.

## Fix
Both now ask `UnshownEvents`. A revision requests what it lacks in each beat, for up to 20 beats. If only a site that is away has the event, the revision waits for that site.

We weighed copying the alert's own evidence, which needs no round trip. But that may hold an event that the revision no longer counts, which is just the case of a removal or a loss.

## A certainty that was lost
No event can change a certain hit, so its revision takes the alert's probability over when some site is away. In seed 2000900000034 the window's last event had been lost by then, and the revision still said 1.
A certainty is no longer taken over once any site has lost events since the alert.

Seed 2000900000069 looked the same, but was the checker's fault. A lost event may count or not, and of the two readings it chose one in which the window had no last event, although the other fitted.

## Test
`RevisionAfterALossTest`. All three cases fail without the fixes.
