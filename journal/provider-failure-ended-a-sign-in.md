# One failure of the provider ended a sign-in

**Found by** a tester (a model). The provider of OpenID Connect answered one renewal with 503, and the console never renewed again.

**Cause.** The console and the commands took any error in JSON for a refusal. A command also gave up at once if the provider did not answer.

**Fix.** A 429 or a 5xx counts as no answer. The console tries again every 5 s, and a command for as long as it would try a node.

**Tests.** `SignInOverHttpsTest`, `SessionTest.aCallOutlastsAPassingFailureOfTheProvider`.
