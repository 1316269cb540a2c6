# A put restarted all of a site's sources

## How it showed

A tester (a model) put 100 sources with a registry, one after another. The leader came to 5,391 threads and 10,782 open files. A put also wiped the warning of another source's dead letters.

## Cause

A source's share of the heap was fixed when it was made, so each change of their number made all anew. Each had an HTTP client with a thread, which Java 17 can't close.

## Fix

A source asks for the number of sources at each fetch, so a put restarts only that one. Registries under one authority share one client. A connector that is put again keeps its warnings for their ten minutes.

## Cost

What the others have already fetched shrinks to the new share only as it is saved.

## Test

`ConnectorRunnerTest.deadLettersAndLossesShowForTenMinutes` and `ClusterConnectorsTest`.
