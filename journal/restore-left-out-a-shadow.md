# A restore left out a shadow

**Found by** a tester (a model). A shadow had the text of a rule of the starting file. The restore said `present`, and put none.

**Cause.** Any live rule with a shadow's text was taken for its promotion.

**Fix.** It is a promotion only if that rule was put, and the backup's own rule has another text. That is reported as `kept`.

**Cost.** None was measured.

**Test.** `RestoreAfterASlipTest`.
