# A change of owner on running members made their next restart look like a loss

## How it showed

An independent tester of the operator's tools found it on real processes. `chown -R` was run on one running member after another. When the site was later killed and started on its own disks, it waited for `force-vote`.
The coordinators wrote a needless `gap`.

## Cause

`chown` sets the change times by which a member tells its files from a copy, and a member wrote that proof only once in each run.

## Fix

Once a second a member that is up to date checks the proof, and writes it again if it is void. It does so only while the marks in the folder are still the files that it has open.

## Test

`LogStoreTest.aRunningMemberRenewsTheMarks…` and `aRunningMemberDoesNotVouch…`.

## Cost

A few reads of file attributes a second.
