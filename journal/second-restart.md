# A second restart while another member is down

It was found by the review of commit 6c9dd5b.

## How it showed

One member of a site was dead. Another was killed, started on its own disk, killed again just after it had opened its log, and started again. The site then saved nothing until `force-vote`.

## Cause

A start deleted the `WriteMark`, which proves that the disk is current, and wrote a new one only once a peer had vouched for it. A run that ended in between left no proof.

## Fix

The mark is never deleted. Until a run is trusted, its mark goes on naming the last run that was, and counts the runs since. The peer may have met some of those. It vouches for
the new run if it had vouched for the last one that it met, both name the same trusted run, and the count has risen. A run on another disk breaks that chain, as it did before.

## Test

`ForgetfulMemberTest.itsOwnDiskStillLetsItVoteAfterStartsThatEndedBeforeTheProof`, and `VoteGateTest.aProofPassesThroughRunsThatEndedBeforeTheyLearnedOfIt` for the peer's part.
The Spin model has the count too.

## Cost

The mark and the members' status each have one more field.
