# A promotion replaced a colleague's rule

**Found by** a tester (a model). So did a new shadow with a colleague's shadow.

**Cause.** They sent the tag that was last polled.

**Fix.** All of the editor's changes go one way, with the tags that it was opened with.

**Cost.** One more call when a rule is opened.

**Test.** In `ConsoleMishapsTest`, `shadowsAndPromotionsReplaceNobodysWork`.
