# A key was `clear` although a site had lost events of its window

**Found by** reading, when investigations learned to allow for an accepted loss.

**Cause.** A key's status allowed for removed sites and expired events, and for lost ones only under `SETTLE`.

**Fix.** It asks `LostEvents.damages`, as investigations do. Unless its match is certain, a key is `pending` for one `WITHIN` and a minute after the loss.

**Test.** `SettleWithLostEventsTest.withoutSettleNoKeyIsClearUntilItsWindowBeginsAfterTheLoss`.
