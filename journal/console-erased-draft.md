# One draft erased another

**Found by** a tester (a model). It took two tabs, or a new shadow under an existing name.

**Cause.** The browser had one place for each rule's draft.

**Fix.** Each draft has its own, and a tab puts back what another overwrites.

**Cost.** Old drafts are listed until they are discarded.

**Test.** In `ConsoleMishapsTest`, `eachTabKeepsItsDraft` and `aNewShadowKeepsTheDraftOfItsRule`.
