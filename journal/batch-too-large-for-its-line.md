# A sender never got past a batch that took over 8 s to upload

**Found by** a tester (a model). On a steady line of 1 Mbit/s the follower sent its first batch for ever, and `send` always failed.

**Cause.** A call's fixed limit of 8 s covers the upload, and batches shrank only if the site asked for that.

**Fix.** If no member serves and any has timed out, a tiny call shows whether the site is there. If so, batches shrink to a quarter, and they double again after each that takes under a second (`BatchLimit`). A longer limit would delay each failover from a hung member, and still fail on a slower line.

Our first fix looked only at the last try, which a tester (a model) defeated with a dead member.

**Cost.** Up to 24 s for each step. A try that timed out may be saved all the same. The tester saw its rows reported as repeats, so the sender now asks for its count.

**Test.** `SlowWritersAndLinesTest.batchesShrinkUntilTheirLineCarriesThemInTime`.
