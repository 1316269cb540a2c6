# Saving a rule with CRLF left a false draft

A tester (a model) suspected it.

**Cause.** A browser's text field turns CRLF into LF. The console saved the field's text, which then differed from the draft that nobody had touched, and made a needless version.

**Fix.** It saves the draft's text.

**Test.** `ConsoleMishapsTest.aRuleWithWindowsLineEndsLeavesNoDraftOnceItIsSaved`.
