# Restoring a newer backup removed a list's reasons

**Found by** a tester (a model). A list came back from the sites without reasons, and was backed up so. An older backup brought the reasons back, and the newer one removed them again.

**Cause.** A list with the backup's entries and date but other notes counted as older, and was uploaded anew.

**Fix.** Such a list is not uploaded. It only gains the notes that it lacks.

**Test.** `RestoredListsTest` now draws such backups too.
