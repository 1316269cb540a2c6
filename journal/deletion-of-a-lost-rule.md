# Deleting a rule just after a restore got 404, and the rule came back

**Found by** a tester (a model), whose client retried a deletion through the coordinators' restart on older copies.

**Cause.** Changes of rules and streams were held against the log before they asked whether it was still recovering.

**Fix.** They ask first, and so get 503 while the log waits for a site's word. The deletion of a rule that a restored log lacks gets 503 for as long as no site has reported.

**Test.** `EarlyDeletionTest`.
