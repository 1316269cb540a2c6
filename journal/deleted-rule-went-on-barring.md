# A deleted rule went on barring phones

A tester (a model) suspected it.

**How it showed.** A version answers for its own windows after its rule is deleted. So its backlog, and late records for up to two days, added entries, and nothing could stop that.

**Cause.** An action looked only at the version that had raised its alert.

**Fix.** From level 16 the alert still comes, but says `withdrawn` unless the rule as it now stands adds to the same list. That rings no alarm.

**Test.** `ActionsTest.theLateAlertsOfADeletedRuleBarNobody`. `ActionCheck` demands it too.
