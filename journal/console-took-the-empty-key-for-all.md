# The console took the empty key for all keys

**Found by** a tester (a model). The links of the empty key's alert showed the alerts and cases of every key, and investigated none.

**Cause.** An address left out every empty parameter, as that is what a blank field of a form gives.

**Fix.** An address keeps an empty key. A blank field gives none, unless the page is about the empty key, which it then says.

**Test.** `ConsoleMishapsTest.theEmptyKeyIsAKeyLikeAnyOther`.
