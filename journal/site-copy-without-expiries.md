# Putting a site's copy back made every bar last

A tester (a model) found it on real processes.

**How it showed.** After a loss of the coordinators' disks, the manual's two commands brought the entries back, but they never expired.

**Cause.** Neither a site's pages nor a list's file had expiries.

**Fix.** From level 16 both do, and `lists show --site --entries` prints them. The same command at a coordinator prints plain entries as before, since programs read those. The site's copy still needs a person's `put`, as no site may write a list for others.

**Test.** `ListFileTest.anEntryMayHaveAnExpiry…` and `ListsTest.aLostChangeThatOnlyOneSiteHolds…`. The test before that one now expects the expiry in the site's lines.
