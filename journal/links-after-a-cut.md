# A takeover named a site whose cut had ended

**Found by** seed 900610000442 of the ordeal. A site was named for 0.4 s at a takeover, 6.6 s after its last cut.

**Cause.** The standbys probe a site that is overdue, so a cut breaks their links to it. They have nothing to send afterwards, and an idle link is dialed again only within a minute.
Their next probes then had to wait for a handshake, which takes longer than a site has to answer.

**Fix.** `SiteProber` probes a site once more when it is back, if the last probes got no answer. Nothing waits for that one.

**Test.** `LinksAfterACutTest`. The seed is spared anyway, since [short pauses earn slack](busy-coordinator-loses-its-role.md). Without that slack it passes with this fix, and names the site without it.

**Cost.** Up to three probes from each location when a site returns.

**What is left.** A takeover within about a second of the return can still meet links that are being dialed.
