# An old alert was called `clear`

A tester (a model) investigated an alert of a two-hour rule, two and a half hours later. It said `clear` and `complete`, on one of three events.

A site's answer told only how far back its log reached, and a long rule was assumed to have all that it needed. Each answer now also tells how far back each archive reaches (`ArchiveReach`), and such a window is `unknown`.
So is one that ends before its rule's `counts_from`. That takes a few bytes for each long lane and site, which we did not measure. While a site runs 0.4.0, only its log's reach counts.

`KeyStandingTest.aWindowWhoseArchivedEventsHaveExpiredIsUnknown` shows it.
