# A giant key was sent more slowly than it could be

It was found by a developer while the fixes after 6c9dd5b were written and reviewed. Which one was not recorded.

## How it showed

A key with 45,000 events at one site had its alert after 10.6 s. It had once taken under 8 s. A flood of 4,000 calls a second was never caught up with while it lasted.

## Cause

Two limits each held the slices to about 4,000 events a second. The token bucket charged every event for 32 bytes, however short it was. And the site's limit on pushes
stayed at its starting value, since it rises only while it is used, and slices did not count as use.

## Fix

What a short event has paid for and not needed comes back to the bucket, up to as much again as it earns (`PacedAnswers.refill`). The slices count toward the rise of the limit on pushes (`FairQueue.pass`).
As before, it rises only while the coordinators confirm that they keep up, and their first complaint cuts it below what the sources alone use.

## Test

`IsolationTest.aGiantKeyGetsItsVerdictWithinEightSeconds`, which was marked as expected to fail.

## Cost

A site may send up to 8,192 events of giant keys in a second, in no more bytes than the 4,096 longest took before.
