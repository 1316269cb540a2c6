# Emptying a list after a loss was undone

A tester (a model) found it.

**How it showed.** The coordinators went back to before a list was first filled, while the site was paused. `lists put --empty` was confirmed. When the site returned, so did the list's entries.

**Cause.** An empty upload of a list that was never filled makes no version, so that its first filling still stands for all earlier events. Nothing then outdid the site's version.

**Fix.** Such an upload gets 503 until a site has answered the new or restored log, which brings back the names of the filled lists.

**Cost.** While no site answers, `restore --overwrite` stops at such a list too.

**What that left.** The first site to answer may have missed the first filling as well. Waiting for all would let one absent site stop a restore.

**The second fix.** From level 15 the log keeps such an upload aside, with its date. If a site then shows a version that the log lacks and that is no later, the upload becomes a version after all, under any edits since.
Making a version at once would have been simpler, but an empty first filling would then stand for all earlier events.

**Tests.** `ListUploadTest.aListThatLooksUnfilledCanBeEmptiedOnlyOnceASiteHasAnswered`, and `LostListTest.anEmptyingOutdoesAnEarlierListThatOnlyAbsentSitesKnewOf`.
