# Deleting a rule just after a restore got 404, and the rule came back

**Found by** a tester (a model), whose client retried a deletion through the coordinators' restart on older copies.

**Cause.** Changes of rules and streams were held against the log before they asked whether it was still recovering.

**Fix.** They ask first, and so get 503 until a site has reported.

**Test.** `RestoreAfterASlipTest` has no such case; the tester's script showed the fix on real processes.
