# Revoking a user with many tokens took over 5 s

**Found by** a tester (a model). Some of a user's 2,000 tokens still saved events 10 s after their revocation, with round trips of 80 ms.

**Cause.** Each token had a signed fact of its own, of about 600 bytes, and a round trip carried sixteen.

**Fix.** From feature level 13, one fact revokes up to 256 tokens. So 2,000 take eight round trips, and the most that a cluster may have take forty, and fit one entry of the log.

**Test.** `TokenExchangeTest.thousandsOfTokensAreRevokedEverywhereInAFewTrips`.
