# Warnings stopped after 10,000 texts, and after the first header

**Found by** a tester (a model). A rounded number near the end of a file got no warning, nor did a misspelt column of a joined file.

**Cause.** The limit that bounds the comparison of texts with each other also ended the checks of single texts. Only the first header was checked.

**Fix.** Each text is checked by itself, after a quick test that passes plain ones. Each header goes through the same checks.

**Test.** `OneReadingTest`.
