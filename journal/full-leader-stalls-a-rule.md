# A leader with a small heap stalled a rule, although the other members had room

## How it showed

An independent tester restarted one member of a site with less heap than the site's keys with claims need, and let it lead. A rule that the site had missed during a cut then stayed `lagging`, and a match that needed the site got no alert.
The alert came 3 s after that member was killed. All three members were ready throughout.

## Cause

A leader whose memory is full works off no rule's backlog, and counts on the sources to give way. But each member admits batches by its own memory, so the others go on saving, and nothing hands the lead over.

## Fix

A leader that has no room for a lagging rule in force tells the other members so, once a second. A member that is ready and has room answers, and the leader hands over to the first (`Handover`).
Leading takes memory too, so a member offers no room for ten minutes after it has handed over. If all are full, nobody answers and the leader stays.

## Test

`StalledRuleTest.aLeaderWithNoMemoryLeftHoldsUpNoMatchIfTheOthersHaveRoom`, and the test after it for a lead that could go round. In the tester's case on real processes, both alerts now came within a second.

## Cost

The site saves nothing for the moment that a handover takes. If each member is full only while it leads, that happens up to three times in ten minutes.
