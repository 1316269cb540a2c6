# A restore moved a rule's `live_from` to the last change of its filter

## How it showed

An independent tester of the operator's tasks found it by reading, and a unit test showed it. After the rules were taken back from a site, a pattern whose filter had been changed claimed to be live only since that change. No alert was affected.

## Cause

A change of filter ends one member of the lane and begins another. The version took its start from the member that was still running.

## Fix

It takes the start of its earliest member, or the start that the restored log knows, if that is earlier.

## Test

`RulebookTest.aRuleThatIsTakenBackIsLiveFromBeforeTheChangeOfItsFilter`.

## Cost

None. If the log is empty and the change of filter is over an hour old, nobody knows the earlier start, and `live_from` is that of the change.
