# A site was named while it received a list

**Found by** the ordeal, with seed 900610020065 and `--apart`. A status named a healthy site as `unheard`.

**Cause.** The site's probes waited about 0.3 s behind the pieces of a list, so it seemed silent, although its leader was acknowledging them.

**Fix.** Each such acknowledgement spares the site for 200 ms (`SiteSubscription.onListHoldings`). That is less than probes take to find a site silent. The queue itself remains.

**Test.** `ListsOnASlowLineTest.aLeaderThatGoesOnAcknowledgingPiecesIsNotSilent`.
