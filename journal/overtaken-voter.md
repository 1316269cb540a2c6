# A voter kept a history that the others had lost

It was found by a developer while the fixes after 6c9dd5b were written and reviewed. Which one was not recorded.

## How it showed

Two voters went on from copies after a forced vote, while the third was only cut off. Once its links were back it never took another entry, although it knew the leader.

One voter was rolled back in place, and went on with another that had been lagging. The third then returned with a snapshot of the lost entries. If the others had written little, it got stuck too.
If they had written more, their entries were appended to its own, and the voters held different entries at the same indexes.

## Cause

Raft can't take back an entry that was applied, or that is in a snapshot. A member looked for [such a history](two-logs.md) only before it started Raft, and only if the others had noticed a restore.
And the lagging voter had stayed up, so the group counted as running, and used the term of the lost entries again.

## Fix

- A member holds each call of its leader against the last entry that it has applied (`CommittedPrefix`). Terms never fall along a log, so a later term at or before that entry proves another history.
  The member then gives way: it moves its files to `log/superseded/`, and is rebuilt. A coordinator starts anew within its process for that, where it used to stop.
- A group counts as running only if some member has known of a leader or an election within the election timeout. Otherwise the terms go on from the wall clock.
- A leader takes seconds to notice that it has lost its majority, and a member that was rolled back within that time let it go on in its old term. The third voter's later term then overwrote those entries.
  So a starting member no longer takes one other's word that the group is running. It waits until the third has answered, or until such a leader must have given up (`IdentityCheck.mayHaveMissedTerms`).
  That wait first counted from the member's own start. An independent tester of the logs showed that a leader which was paused until later then went on in a used term, and the voters served different alerts. It now counts from when the other member is heard.

## Test

`OvertakenVoterTest`, `IdentityCheckTest` and `CommittedPrefixTest`.

## Cost

A member that starts while it can reach only one other waits up to 4.5 s longer. If the third is down, the wait ends about 3 s after the group lost its majority.
`insitu_log_term` also jumps when a member's start gives its group a majority again. A voter that was cut off serves its lost records until the leader reaches it.
