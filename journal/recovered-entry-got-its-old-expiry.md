# A list that came back from the sites lost a lasting entry

A tester (a model) found it.

**How it showed.** An entry got an expiry below level 12, and was made lasting after the upgrade. Coordinators on copies from before the upgrade gave it the expiry again, and its match was missed.

**Cause.** They could not tell an expiry that the sites were never sent from one that a lost edit had dropped.

**Fix.** A list's first update at level 12 brings a site all earlier expiries, and the site says whether it has them all. That is left out if they take over 64 kB, and the old guess then remains until the list is put again.

**Test.** `LostListTest.butNotOnceTheSitesHaveBeenSentThemAll`.
