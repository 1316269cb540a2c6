# A voter that caught up made all commits slow

## The problem
In [the third run at the full size](where-the-time-goes.md#the-third-run-735695cff), 85 alerts were late in the 50 s after the lead's death. We suspected the copy, which had tripled the shards' work. The run's tallies showed otherwise:

| seconds | what went on | commits over 500 ms | late alerts | blocks coded, kB a second |
| --- | --- | --- | --- | --- |
| 635 to 650 | two followers | 2 of 2,073 | 0 | 520 |
| 660 to 675 | one follower, and the copy at full speed | 0 of 2,409 | 0 | 270 |
| 680 to 695 | no copy, and **the voter is back** | 1,158 of 1,480 | 76 | 960 |

The coded bytes stood still at three and a half times one follower's, so a thread was full. The leader coded the frames for both followers on its one network thread.
The library keeps 32 batches of old entries under way to the voter that is behind, and each new entry for the other one waited behind those.

## Options
| option | why not, or why |
| --- | --- |
| Send a laggard fewer batches at a time. | It would catch up more slowly, and the log can lose no other voter until then. |
| Send old entries uncoded. | Ten times the bytes, just when a copy needs the line. |
| **Code each member's frames on a thread of its own.** | Neither follower waits for the other, in calm times too. It costs two changes of thread for each frame. |

A connection's encoder and decoder share the entries that were forwarded, so both run on that thread, in the order of the network's.

## What is not known
The rig has a third of the full size's events, and its leader's thread was never full. So only a run at the full size can show the gain.
A voter that has missed over 128 MB still gets the whole store, a chunk for each round trip.
