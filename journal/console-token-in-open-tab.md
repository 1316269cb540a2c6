# A link with a token did nothing in an open tab

**Found by** a tester (a model). The token stayed in the address.

**Cause.** It was looked for only when the page loaded.

**Fix.** Each change of the address is looked at.

**Cost.** A reload.

**Test.** In `ConsoleMishapsTest`, `aLinkWithATokenSignsInAnOpenTab`.
