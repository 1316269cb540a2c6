# An investigation looked under the wrong column

**Found by** a tester (a model). A caller was looked up as a callee, and was clear.

**Cause.** The form, and a link with an unknown rule, took the first key of the alphabet.

**Fix.** Both look under every rule's key.

**Cost.** One question to the sites for each key, in turn.

**Test.** In `ConsoleMishapsTest`, `everyRuleAnswersUnlessAKeyIsChosen`.
