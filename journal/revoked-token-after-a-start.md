# A revoked token worked for a moment after a start

## How it showed

Both were known limits of [named tokens](named-tokens.md). Restored coordinators took a token if the first member to answer had missed its revocation. A node on an empty disk took a revoked token of the deployment file until a peer answered.

## Cause

One answer counted as enough, and an empty copy of the tokens counted as proof that none was ever changed.

## Fix

A coordinator that no other coordinator can bring up to date hears every member, or waits 5 s after the first. A node on an empty disk compares with its peers like any other.

A node that reaches nobody still goes by its own copy in the end. It can't learn of the revocation, and a site that is cut off must go on saving.

## Cost

A new node is ready a moment later. One that reaches no peer, or a new coordinator that reaches no member, answers 503 for its first 10 s.

## Test

`TokenExchangeTest.restoredCoordinatorsHearEveryMember…` and `DeploymentTokensTest.aNodeOnAnEmptyDisk…`.
`TokenExchangeTest.restoredCoordinatorsTakeNoToken…` is expected to fail. To wait for a member that is cut off would stop every call for as long as the cut lasts.
