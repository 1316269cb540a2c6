# An alert during an upload was judged by the old list

A tester (a model) found it on real processes.

**How it showed.** In three forms. A file barred a phone for good, and an alert gave it the rule's expiry. A file cleared a phone, and a late record kept it barred. A new fraud said `present`, and the upload then dropped its bar.

**Cause.** The action was worked out against the entries that the upload replaced, and its edit stayed on top as it was. `present` wrote no edit.

**Fix.** From level 16 each action leaves a claim, which the commit judges against the file. [One order](one-order-of-a-lists-changes.md) has the design and its cost.

**Test.** `OneOrderTest`, and `ActionsTest.anUploadThatSpansTheUpgrade…`. The ordeal's desk now puts its list slowly, and `ActionCheck` holds the result against the file and the alerts.
