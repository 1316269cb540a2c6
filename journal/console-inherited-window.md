# One key's window was used for the next

**Found by** a tester (a model). After following an alert's window, another fraud was clear.

**Cause.** The form kept the link's times.

**Fix.** Typing a key clears times that the user did not type, and verdicts on a span say so.

**Cost.** None known.

**Test.** In `ConsoleMishapsTest`, `aLinksWindowDoesNotPassToTheNextKey`.
