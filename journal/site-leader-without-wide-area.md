# A site's leader lost the wide area, and hid its site

It was found by the review of commit 6c9dd5b.

## How it showed

Only the machine that led a site lost its links to the coordinators. Its followers kept theirs and held every event, but the site stayed unreachable.

## Cause

Only the leader reports, and only the links within the site decided who led.

## Fix

A gateway that misses a site's reports keeps subscribing at all its members. A follower now probes the coordinator that brought the subscription, and passes
the answer on to the leader, which then probes all coordinators that it has links to. If none answers for [0.4 to 0.7 s](first-moment-of-a-cut.md) while a follower goes on getting answers,
the leader has the Raft library transfer the leadership to that follower (`Handover`).

An answer proves that the path works both ways. So a site that is wholly cut off, even one way, keeps its leader and goes on saving. A leader tries at most once in 10 s.

## Test

`BrokenLinkTest.theLeaderOfASiteLosesTheWideArea` and `aSiteThatIsWhollyCutOffKeepsItsLeaderAndMovesNoWork`, in the simulator, and `RaftLogTest.aLeaderHandsOverToTheFollowerThatItNames`.

## Cost

The site can be `unheard` for a moment before the handover, and alerts that fall into it can miss the 2 s. Batches that arrive during the handover can get 503, as at an election.
Each new subscription brings a few dozen probes and answers of a few bytes.
