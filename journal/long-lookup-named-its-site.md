# A site that answered a long lookup at once was named

**Found by** seed 300721000013 of the ordeal. A healthy site was `unheard` for 30 s.

**Cause.** A site is left out once it has owed an answer for 10 s. For a lookup that counted from the first request, although the owner asks for it part by part, and chooses the parts' size and pace.
In that seed every part came within 30 ms, and there were over a hundred.

**Fix.** Each part that is answered takes a round trip off the debt (`ScanCursor`). Starting the 10 s anew with each part would have let a site that trickles hold up all verdicts.

**Test.** `ScanCursorTest.aSiteOwesOnlyTheTimeByWhichItsPartsAreSlow`.

**Cost.** A slow site is left out later, by 200 ms for each part that it has answered.
