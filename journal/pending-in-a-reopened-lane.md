# A site's accepted loss took another site's windows off the pending list

**Found by** the ordeal's mixed seeds. It seemed to last a moment. A wider test then showed that it can last for the whole cut.

**Cause.** A loss makes all lanes begin anew, and coordinators forget what they were told. The listed windows were judged again at once, on nothing, and removed.
Most came back when the heard sites had told of them again. But a window that needed an event of the cut-off site did not: the log's record of sent events was only weighed
if that site's reports were missing for the shard. They were all there, only for a lane that was gone. A rule that was put during a cut had the same flaw.

**Fix.** The log is asked whenever an unheard site has yet to go through its events for the rule (`Allowances.isUnchecked`). A listed window stays while that is so of a site that it waits for,
and while the heard sites are behind with its rule. Once those have caught up, the list is gone through again (`PendingLister.takeCatchUp`).

**Test.** `LostSiteLogTest.aWindowThatWaitsForAnotherSiteStaysListedThroughALoss`, and `SentEventHoldsItsWindowTest.aRuleThatIsPutInACutListsAWindowThatIsAHitOnlyWithTheSentEvent`.

**Cost.** In such a lane, a window that is ruled out later can stay listed until its site returns, as after a takeover. Its `at_least` can still count an event that the loss took.
