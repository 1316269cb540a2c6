# A rotation while the site was away doubled rows without times

**Found by** a tester (a model). 100 of 200 rows were saved twice.

**Cause.** The follower listed a file, waited for the site, and opened the name. By then it was another file, which got the first one's place in its bookmark.

**Fix.** Once a file is open, its place must still be the listed one. Otherwise it waits for the next listing.

**Test.** `ChangedInPlaceTest.aFileWithoutTimesThatIsRotatedWhileTheSiteIsAwayIsReadOnce`.
