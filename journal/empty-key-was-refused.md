# The empty key could not be investigated

**Found by** a tester (a model). A withheld caller raised an alert, but its events and its alerts got 400.

**Cause.** Every empty parameter was refused.

**Fix.** `key` and `value` may be empty.

**Test.** `UnusualKeysTest`.
