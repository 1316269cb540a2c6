# A deaf gateway named its only site

**Found by** the ordeal, with seed 40610000263. A status named a site as `unheard` for seconds after its fault.

**Cause.** A gateway stopped receiving while its only site changed its leader, and gave the site up. That stopped the probes which would have shown whose fault it was, until the recheck at 9 s.

**Fix.** A gateway that has given up all of its sites has them probed for the first 3 s (`SiteGateway.isRechecked`). We did not measure what those probes cost.

**Test.** `BrokenLinkTest.aGatewayGoesDeafWhileItsOnlySiteChangesItsLeader`.
