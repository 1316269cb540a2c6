# A standby took an exhibit for a plain push

## The problem
With `insitu ordeal --apart --seed 10113000551700053`, two matches of a rule with `SETTLE` had no alert when the run ended.
A stream of a join gained a column while the name of an exhibit was on its way to the standby. A name tells whether its push is an exhibit against the width of its row, and for a moment the two ends differed on that width.
The checksum left the flag out, so the standby held the push as no exhibit. After its promotion the site had no reason to send the row again, and the alert waited for up to two minutes.

## The fix
From feature level 16, the checksum covers the flag. The standby then drops those reports, as after any other wrong checksum.
Below that level the checksum is the one of 0.8.0, or a mixed pair of teams would drop every report with an exhibit. So the bug stays until the raise.
`WidenedJoinTest` has the small case.
