# An alerted absence was called `pending`

A tester (a model) investigated the window of an alert whose pattern ends in `NOT`. It was `pending`, though nothing was awaited.

`KeyStanding` assumed that every span ends now. A window that lies wholly in the span and has fallen due is now a `match`. One that is due but reaches past `until` is `unknown`. That takes at most two more evaluations, within the same budget.

`KeyStandingTest.anAbsenceIsPendingOnlyUntilItsWindowFallsDue` shows it.
