# A sender never got past a batch that took over 8 s to upload

**Found by** a tester (a model). On a steady line of 1 Mbit/s the follower sent its first batch for ever, and `send` always failed.

**Cause.** A call's fixed limit of 8 s covers the upload, and batches shrank only if the site asked for that.

**Fix.** If no member serves and any has timed out, a tiny call shows whether the site is there. If so, batches shrink to a quarter, and they double again after each that takes under a second (`BatchLimit`). A longer limit would delay each failover from a hung member, and still fail on a slower line.

Our first fix looked only at the last try, which a tester (a model) defeated with a dead member.

**Cost.** Up to 24 s for each step. Rows of a try that timed out but was saved are reported as repeats.

**Test.** `SlowWritersAndLinesTest.batchesShrinkUntilTheirLineCarriesThemInTime`.
