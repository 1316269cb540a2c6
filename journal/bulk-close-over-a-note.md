# Closing several cases went over a colleague's unseen note

**Found by** a tester (a model). A quick `s j s j` selected a case on which a colleague had just commented, and it was closed with the rest.

**Cause.** A row took the tag of every state that was fetched, also for a card that was never shown, and the close used that tag.

**Fix.** The queue keeps the tag that the analyst has seen apart from the newest, and a tick fixes it. A case that is left is unticked, so that it can be selected again once it has been read.

**Test.** `QueueTest.aCaseIsClosedAmongSeveralOnlyAsItWasSeenWhenItWasSelected`.
