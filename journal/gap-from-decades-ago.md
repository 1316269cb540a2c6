# A gap that began decades ago

A tester (a model) cut a site off in a cluster's first minute, for two and a half hours. Its gap began in 1995.

## Cause

Until a site is first settled, its settled beat lies in 1970. Once its first events had expired, the site could only say that its unsettled ones might be that old. The gap for a loss or a removal began at 0 for the same reason, or because no disk was left to tell.

## Fix

A site's gap now begins no earlier than the oldest event that it could have saved when its log was begun (`SiteTable.begunMs`). For losses and removals the log applies that from feature level 12 on.
The gap for the alert log's own loss can still begin at 0, since an emptied log does not know how old the cluster is.

## Test

`GapTrackerTest` has both cases.
