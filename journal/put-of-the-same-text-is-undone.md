# A put of the text that a rule had was undone by an older change

**Found by** a tester (a model), in [the fix that dates a restored version back](restore-undoes-a-change-at-a-site.md). An analyst put the restored text again, and a site then returned with a change from before that.

**Cause.** A put of the text in force left the rule's stamp as it was. So the same happened on an older copy of the log, with no restore.

**Fix.** From feature level 13 such a put stamps the rule, if a restore has put that version or the log has found a loss and waits for a site.

**Test.** `RestoredRulesTest`.
