# An alerted phone was clear in the spelling that it called with

**Found by** a tester (a model). The key was `COALESCE(E164(…), caller)`. Searches also missed a number that begins with 00.

**Cause.** A typed key went by hand through a few known functions. And any spelling that came out shorter was taken for a cut.

**Fix.** The rule's own expression is run (`TextKeys`). Its result counts only if the expression leaves that as it is, and is no classification such as `CASE … THEN 'big'`. Otherwise a key that is copied from an alert would turn into another. A cut is told by the expression, and not by the length.

Our first fix also ran expressions of several columns, and took no note of constants. A tester (a model) showed that the key of a fallback then turned into another.

**Cost.** Under a key such as `SUBSTRING(caller, 2)`, a text can be either, and still counts as the key.

**Test.** `KeySpellingTest.aNumberAsItsCallsSpellItIsFoundByAnyFilter`.
