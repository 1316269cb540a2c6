# An argument lost its at sign

**Found by** a tester (a model). `lists add barred @@ana` added `@ana`.

**Cause.** By default picocli takes an argument that begins with `@` for a file of further arguments.

**Fix.** That is switched off.

**Test.** `UnusualKeysTest`.
