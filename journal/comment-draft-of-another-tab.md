# Sending a comment lost another tab's draft

**Found by** a tester (a model). With a note typed in each of two tabs, sending one and closing the other lost the other.

**Cause.** Local storage had one draft for each case. Rules' drafts already had one for each tab, in other code.

**Fix.** Both use that code. Another tab's draft is taken up only when a page first shows the case. Our first fix took it up after each comment too, and a tester (a model) had `f` send a withdrawn text.

**Cost.** A comment that is unsent at the upgrade is not taken over.

**Test.** `QueueTest.aCommentThatOneTabSendsLeavesTheDraftOfAnother`.
