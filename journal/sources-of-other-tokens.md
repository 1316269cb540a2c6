# A flood of ever new source names had other tokens' senders refused

It was a known limit. That one token could also use another's `Source` was found by reading.

## How it showed

In `AdmissionControlTest`, a sender that took a new name for each small batch filled the site's queue, and a light sender got 429.

## Cause

A site shared its capacity among names, which cost nothing, and did not ask whose they were.

## Fix

A source's name includes its token. The queue also keeps each token's backlog, and admits a batch that fits among either the sources or the tokens. The token is in the upper bits of the hash that the log already had, so no format changes.

## What is left

Senders that share a token can take each other's names, for admission and for `shift`, and can crowd each other out. Nothing in a request tells one sender with many names from many senders.
A gateway that relays a flood over many keys is refused with its honest events, since a batch is saved whole or not at all.

## Test

`AdmissionControlTest.aFloodOfEverNewNamesHoldsUpNoOtherToken`. `aFloodOfEverNewNamesHoldsUpNoSourceOfItsOwnToken` is expected to fail.
