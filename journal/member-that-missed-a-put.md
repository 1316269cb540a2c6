# A member that had missed a put ran no source during a cut

## How it showed

A tester (a model) stopped a member, put a source, cut the site off and made that member lead. The topic was not read. A missed deletion would likewise have left the source running.

## Cause

Each member had its site's connectors only from the gateways.

## Fix

From level 16 a member offers its rows to each other member after a start and after a change, every 5 s until that one is known to have them. They are merged by the function that merges them everywhere else.
The site's log would have been the other place. But the secrets would then lie in every checkpoint, and the members' files would still be needed for level 15.

## Cost

A few messages inside the site for each start or change. A stolen member can now give the others a source directly, as it could through a gateway before.

## Test

`ClusterConnectorsTest.aSourceOutlastsARestartDuringACutAndTheLossOfTheLog` now has a member that is down during the put.
