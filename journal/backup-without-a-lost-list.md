# A backup succeeded without a list that the log had lost

A tester (a model) found it on real processes.

**How it showed.** Two sites held different versions after a loss of the coordinators' disks. The nightly backup had none of the 5,001 entries, and replaced the one that had 5,000.

**Cause.** A backup was refused only while the list could be taken back.

**Fix.** It is refused whenever a site holds lost changes, or no site has told of a lost list yet. So there is no backup until someone puts that list, and the refusal says so.

A second tester then restored the coordinators from a copy while no site could be reached, and got a backup of the copy's older list. So after any loss it is also refused until a site has answered.

**Test.** `LostListTest.aLostChangeThatOnlyOneSiteHolds…` and `…aRestoredCopyIsNoWholeBackup…`.
