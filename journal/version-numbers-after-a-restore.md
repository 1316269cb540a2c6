# Alerts were raised again under another id after a restore

## How it showed

An independent tester of the operator's tools found it on real processes. A rule was edited twice after the last backup. After the restore it was put again before its site was back. The site's matches were then raised as version 4, where they had been published as version 3, so a reader that drops known ids counted them twice.

## Cause

The restored log gave out the number 2 again. The lost version 2 had to move to 3, which moved the lost version 3 to 4.

## Fix

- While some site has not been heard since a restore, a new version takes its number from the time, in tens of seconds, so no lost version can have it.
- An emptied log can't know of its loss before a site reports, but its own versions have then raised no alert. The log notes which versions have, and any other gives its number up to a lost one.
  (It first asked whether the log had any record, and a second tester showed that a site's old `gap` was enough to change the ids.)
- `insitu rules put` follows its version by its text, so it no longer calls one that has moved dropped.
- When such a log learns of its loss from one of several sites, its own versions that have not alerted take their numbers from the time too. A second tester found that case, which `aVersionThatAlertsBetweenTheReturnsOfTwoSites…` shows.
- If a lost version must still move, it displaces no other.

## Test

`NodesThatAreBehindTest.rulesPutFollowsItsVersion…`, `RulebookTest.lostVersionsKeepTheirNumbers…`, `aLostVersionKeepsItsNumberThough…` and `aLostVersionThatMustTakeAnotherNumber…`. `changesMadeAfterTheRestoreWin` had expected an empty log's own version to keep the number of a lost one, and now expects it to move.

## Cost

A rule that is put in that time has a version of nine digits from then on. On emptied disks, a version can end up with a higher number than its put was answered with.

## After a rollback in place

A log that is rolled back in place knows of no loss until a site reports. It gave out a lost version's number, alerted under it, and the lost version then had to move.

What such a log does see is that no site was heard for a while, since a rollback takes a stop of the coordinators. So after 5 s in which it has heard no site, new versions take their numbers from the time too, until every site has been heard again.
A cut of some sites alone changes nothing. The sites of a new cluster get a minute to be heard at all.

The tests are `RulebookTest.aLostVersionKeepsItsNumberThoughItsRuleIsPut…` and the two after it. `lostVersionsKeepTheirNumbers…` puts a version after just such a silence, and now expects it to be numbered by the time.
The ordeal's checker had counted versions from 1, and so lost track of such a one (seeds 1066000107 and 1066000113). It now takes either the next number or that of the time (`CommittedRules`).

The cost is a version of nine digits for a rule that is put while all sites are away, or after a stop of all coordinators and before the last site is heard. The log has one more row, and the formats of the data and of the links are raised.
