# Open: a leader with a small heap stalls a rule, although the other members have room

## How it showed

An independent tester restarted one member of a site with less heap than the site's keys with claims need, and let it lead. A rule that the site had missed during a cut then stayed `lagging`, and a match that needed the site got no alert.
The alert came 3 s after that member was killed. All three members were ready throughout.

## Cause

A leader whose memory is full works off no rule's backlog, and counts on the sources to give way. But each member admits batches by its own memory, so the others go on saving, and nothing hands the lead over.

## Fix

None has been tried. The leader should hand over to a member with room, but members do not tell each other of their memory. Handing over blindly would stop the site's saving whenever the successor is down, and would go round for ever when all are full.
Give all members of a site the same heap. If it happens, stop the leader.

## Test

`StalledRuleTest.aLeaderWithNoMemoryLeftHoldsUpNoMatchIfTheOthersHaveRoom` is expected to fail.
