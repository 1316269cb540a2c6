# An alert counted on one that the log refused

## The problem
In seed 10100001003310006 of the ordeal, the hit that ends at 27,935 was alerted under `QUIET`, in place of one at 27,743.

We suspected a mark that held the earlier window, and printed the evaluation's marks. There was none, and several still earlier windows were free hits too. So the evaluation must have raised one of those, at about 26,500, which stood for 27,743.
It proposed both alerts at once. A site that they left out had just sent an event of the first one's window, so the log refused that one, as it should. It took the second. The hit at 27,743 was then the earliest that was not pending, and the second alert stood for it.

No match went without an alert that stands for it. But the alert was for the wrong hit.

## The options
| option | why not, or why |
| --- | --- |
| Propose a key's next alert only when the last is in the log | A backlog's alerts would [take a round trip each](needless-holds.md#a-round-trip-for-each-alert) again. |
| Refuse an alert for any unread event within two `QUIET` before its window | The next alert counts on this one in turn, and lies further off. It also misses a proposal that is lost, and whose window is held by the time it is made again. |
| Refuse the rest of an entry's alerts of that key | A key's alerts can lie in several entries, and stored entries would be applied in a new way. |
| **An alert names the end of the proposed one that it counts on** | Chosen. The log refuses it unless it has that one, and the owner then evaluates the key again. |

An alert counts on another only if that is still on its way and ends less than two `QUIET` before it. So only a backlog or a very short `QUIET` pays the few bytes. It needs feature level 15.

`RefusedForerunnerTest` lets such an event reach the log at 26 moments around the verdict.
