# A rule that was put again after a restore never alerted

## How it showed

An independent tester of the operator's tools found it on real processes. The coordinators were lost while a rule was preparing, and its site was away. After the restore the rule was put again, and went live.
Once the site had returned, every alert of that rule was dropped, with no `gap`, while the rule said `live`.

## Cause

The site's catalog had the same text under the same number, as a preparation. Cancelling that preparation erased the number's text, and the log refuses the alerts of a version that it does not know.

## Fix

Each version that is put back on top of a lost catalog is written down again.

## Test

`RulebookTest.aRuleThatWasPutAgainStillAlerts…`.

## Cost

None.
