# Events that a coordinator had no room for held no window

**Found by** a review of the code, and shown by `DroppedReportsTest`. It takes a site that ignores its credit while the log stands still.

**Cause.** Dropped events wait for the log in a bounded heap. Beyond that they were forgotten, so an alert could pass over one if its site was cut off before it sent it again.

**Fix.** From feature level 13 on, their times are logged in a mark for any key (`UnreadEvents`). While that site is unheard, all rules that cover it wait for it in those windows, and the log refuses an alert that does not.
The mark lapses once the checkpoints show that the site has sent everything again.

We had [rejected this](window-is-not-held.md#whoever-drops-a-message-logs-it) for fear of a stolen member. But one [can make those rules lag anyway](what-a-lying-leader-can-do.md), and the hold ends when its site is heard again.

**Test.** `DroppedReportsTest.noAlertPassesOverAnEventThatHadNoRoom` and `SentEventHoldsItsWindowTest.eventsThatHadNoRoomHoldAllWindowsOfTheirTime`.

**Cost.** Matches in which that site has no part then wait for it too (`UnknownKeysTest`, which is expected to fail). A mark reaches twice as far from the present as its events do, so that few are needed.
