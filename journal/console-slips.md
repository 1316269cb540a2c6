# Slips of the hand lost work

**Found by** a tester (a model). Stopping a shadow lost its text, a long note was cut, and a second click reopened a case.

**Cause.** The text was no draft, the field had a `maxlength`, and Reopen took the verdict's place.

**Fix.** The text becomes a draft, the coordinator refuses the note, and the verdict keeps its place.

**Cost.** Changing a verdict asks first.

**Test.** In `ConsoleMishapsTest`, `aStoppedShadowLeavesItsText`, `aLongNoteIsRefusedAndNotCut` and `aSecondClickOnAVerdictHitsNoOtherButton`.
