# A second late schema lost its records to dead letters

**Found by** a tester (a model). Two producers were released ten seconds apart, and a copy of the registry had each schema a second late.

**Cause.** All ids shared one patience of 3 s, so that rubbish with many ids could not hold a source up.

**Fix.** Each id has its own. At an unknown one, the source asks for up to 1,000 of the next records' ids too, so that their times run together.

**Cost.** Rubbish costs at least 3 s for each fetch with new ids, where it cost that once, and two questions for each id. Our first fix forgot a denial after a minute. A tester (a model) showed that asking a distant registry for 1,000 ids takes longer, so that the source never went on. It is now a day.

**Test.** `TypedRecordsTest.eachIdHasItsOwnTimeAndThoseOfRubbishRunTogether`.
