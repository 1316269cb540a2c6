# A busy leader gave its site away

An independent tester suspected it, and a run of costly keys on four cores showed it: two of three sites changed their leader, with every link sound.

## How it showed
The leader logged that it reached no coordinator. Its site saved nothing for a moment, the successor had the same work to do, and alerts took up to 7.9 s.

## Cause
A leader [hands over](site-leader-without-wide-area.md) when its probes go unanswered while a follower's are answered. Two things looked like that.

- Its thread was busy, and the answer waited unread behind a follower's. The time in which it read nothing counted as silence.
- The site's line had a long queue. The followers had begun to probe earlier, so their answers kept coming while the leader's first probe was still queued.

[A shorter patience](first-moment-of-a-cut.md) had made both likelier.

## Fix
Of the time between two polls, only 50 ms count (`Handover`). And the leader probes on each new subscription, as its followers do, so its answers come with theirs.

## Test
`HandoverTest` and `BusyLeaderTest`.

## Cost
A leader that is both overloaded and cut off hands over later, in proportion to its stalls. Each new subscription brings one more probe and answer for each path.
