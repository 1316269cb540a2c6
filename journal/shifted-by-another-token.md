# Any token could shift another sender's events

It was found by the review of commit 6c9dd5b.

## How it showed

One request with another token, an honest sender's `Source` and a `Sent-At` 50 minutes ahead moved that sender's next events 50 minutes back.
It did so even if it was refused.

## Cause

Estimates were kept by `Source` alone, and took in a request before its body was read.

## Fix

`ClockCorrections` keeps the estimates of each token apart, with room for 10,000 sources each. A request is tried on a copy of the
estimate, and counts only once its batch is saved. One that gets 503 for its clock still counts, since its retry must be held against it, but it can't lower the estimate.

## Test

`ClockCorrectionsTest`.

## Cost

A sender that changes its token is a new source. Senders that share a token can still use each other's names.
