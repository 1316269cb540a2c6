# An event that came behind a lost report held no window back

## How it showed
A site's links flapped. One of its reports was lost, the next arrived, and then it was cut off again. Two alerts went out with the site as `unheard`,
although the report that had arrived held an event of their windows. Found by the ordeal, seed 40090000001.

## Cause
A gateway takes reports only in order. It dropped the one that came too early and subscribed again, and the site never got that request.

## Fix
The gateway passes the events and violations of such a message on as `Reports.outOfTurn`. The owners only [mark](window-is-not-held.md) them,
so they hold their windows back while the site is unheard, and count once they have come in their turn.

## Test
`SentEventHoldsItsWindowTest.soDoesOneThatCameBehindALostReport`.

## Cost
Those windows wait for the site, as promise 5 demands. Between teammates, a `Reports` message whose `next` is -1 has this new meaning.
