# A pasted key was called clear

**Found by** a tester (a model). With a space or an export's apostrophe, a fraud's number had no events, and Cases offered a second case.

**Cause.** Such marks are part of a key, but the page did not show them.

**Fix.** The page names them and offers the bare key. It gives no verdict and opens no case for such a key of which nothing is known. Trimming would hide keys that really have them.

**Cost.** One click.

**Test.** In `ConsoleMishapsTest`, `aKeyWithStrayMarksIsNotCalledClear`.
