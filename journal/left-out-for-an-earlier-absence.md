# An alert left a site out for an earlier absence

**Found by** the ordeal, with seed 950610000565 and `--apart`. After a takeover, alerts named a healthy site as `unheard`.

**Cause.** A standby noted that the site had missed a new rule, and never heard that it caught up. As the owner, it took the site's lag after a later cut for that first one.

**Fix.** `LaneEntry` keeps the beat of the return that the note is for. That costs one number for each rule that a site has missed.

**Test.** `OrdealTest.aNewOwnerLeavesNoSiteOutForAnEarlierAbsence`.
