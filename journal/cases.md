# Cases

## The problem

An analyst's work ended at the alert. Cases had to group a key's alerts and survive a failover, and add no bytes and no delay to an alert.

## Who files an alert

| option | for | against |
| --- | --- | --- |
| A command for each alert | Simple. | Bytes between the locations for each alert. Not built. |
| Store only the edits, and group when asked | An alert costs nothing. | The queue of open cases needs a pass over all alerts. Not built. |
| A thread of its own that follows the log | It leaves the applying thread alone. | A second writer of the store, which every edit, trim, snapshot and read must wait for. Not built. |
| **Each coordinator files it in the alert's own batch** | No bytes, and a case is never behind its alert. | Time on the applying thread. |

`AlertStoreBench`, for the last fifth of a million alerts, nearly each of which opens a case:

| version | alerts a second | store |
| --- | --- | --- |
| without cases (cbb1e944) | 43,000 to 58,000 in four runs | 162 MB |
| the open case is found by a scan of the index (8fef4c28) | 21,000 | 230 MB |
| by one row behind a Bloom filter | 23,000, with a profiler | 231 MB |
| with a Bloom filter on the write buffer too | 29,000 to 30,000 in three runs | 231 MB |

So an alert costs about 14 µs and 70 bytes more. We had guessed that the iterator was most of it. The profile showed the write buffers' skip lists instead, for reads and writes alike.
If a log must ever take over 25,000 alerts a second, the third option is next.

## Choices that users see

- Alerts from before the upgrade open no case. Ninety days of them would bury the queue under work that was done elsewhere.
- An alert after a verdict opens a new case. Reopening the old one would undo the verdict, and change a precision behind its analyst's back.
- Precision counts cases. By alerts, one flooding key would decide it.
- A new alert does not change a case's tag, or the case of a flooding key could never be closed.
- The audit record travels inside the edit, so a refused or repeated call leaves none.
