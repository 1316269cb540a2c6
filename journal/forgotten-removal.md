# A site that was removed long ago silenced rules with `SETTLE`

**Found by** a tester (a model). After the coordinators had lost their disks, no rule with `SETTLE` alerted for one whole window, while its status was `live`.

**Cause.** The emptied log knew from its deployment file that a site had left, but not when. It dated the removal at the loss, and no window that began before a removal is judged.

**Fix.** From feature level 13 the catalog, which the sites keep and give back, has the date of each removal. Raising the level adds those of before.

**Cost.** About 15 bytes in the catalog for each removed site, and a new version of the catalog at each removal.

**Test.** `RemovalDatesTest`.
