# An old rule lost its own pace

**Found by** `OrdealTest`, seeds 11 and 23, before a release.

**How it showed.** A rule that had run from the start lagged at one site for hours. Its alerts named that site, and after an hour its windows got a `gap`.

**Cause.** A site opens an old rule anew when its filter changes, and works off a backlog for it. Such a rule had the first pace to itself, whatever new rules had to share.
[The governor](one-governor.md) took that away, so that its pauses could slow old rules too. An old rule that nobody had paused then got only a new rule's share, which the simulator makes tiny.

**Fix.** It has the first pace again, except for 90 s after a coordinator's pause.

**Test.** Those seeds, which are unchanged.
