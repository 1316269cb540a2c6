# A rule that was put after a loss raised the feature level

Found by a tester (a model).

## How it showed
During an upgrade, the coordinators started on empty disks with the new build, and a rule was put before any site was heard. The level stayed 12, and a site of 0.4.0 raised no further alert.

## Cause
An emptied log is founded at the newest level, and took the sites' level only if nothing had been changed since.

## Fix
It takes the level of the first catalog from before its founding in any case, but after a change no lower one than 10, which every rule and list can do with.
Sites of 0.2.0 or older therefore still have to be upgraded in that case. Changes also [wait for the first site](changes-before-any-site-has-answered.md) for 10 s.

## Cost
None.

## Test
`FeatureLevelTest.norDoesAChangeThatComesBeforeTheFirstSite`.
