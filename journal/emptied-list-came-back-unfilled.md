# A list that had been emptied came back from a backup as never filled

A tester (a model) suspected it.

**How it showed.** In the new cluster, the next `put` was a first filling, and so stood for earlier events too.

**Cause.** An empty list and one that was never filled compared as equal, and an empty upload makes no first version.

**Fix.** They no longer do, and from level 16 the upload of a restore makes a version whenever its backup had one.

**Test.** `OneOrderTest`.
