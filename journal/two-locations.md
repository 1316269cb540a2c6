# Two locations did not outlive the lone voter

It was found by the review of commit 6c9dd5b.

## How it showed

With two locations, one has two of the alert log's three voters and the other has one. When the lone voter failed, the log kept its majority, but all alerts stopped if that
voter had been active. Otherwise they stopped as soon as a site was cut off.

## Cause

A takeover, and the verdict that a site is unreachable, each needed a majority of the locations. Of two, that is both.

## Fix

For a takeover a location now counts for as many voters as it has (`Topology.isMajority`). With three or more locations that is one each, as before.
A site is also unreachable if all live locations find it so, and they have most of the voters.

## Test

`BrokenLinkTest.twoLocationsGoOnWithoutTheLoneVoterAndASite`.

## Cost

If the location with two voters is itself cut off from everything, it can't tell that from the loss of all others. It goes on, and calls every site unreachable, as a single team does.
