# A command hung when its node fell silent in the middle of an answer

## How it showed

An independent tester of the clients found it on real processes. A coordinator's link went silent while it sent a page. `insitu alerts --follow` then printed nothing for good, although the other coordinators served.

## Cause

The time limit of Java's HTTP client covers only the head of an answer.

## Fix

An answer of which nothing more arrives for 8 s is given up, within 16 s, and the next node is asked. One that is merely slow goes on.

## Test

`NodesTest`.

## Cost

None.
