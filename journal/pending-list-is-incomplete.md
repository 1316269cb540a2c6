# The list of pending windows left some out after a takeover

## How it showed
Just after a takeover `/v1/pending` could answer 200 with none of 300 windows, and it listed only about 3,000 of 5,000 from then on. It also left out the windows of a second site that was lost later,
and those that only a lost site's claims had kept open. Their matches were still alerted when the sites returned.
Found by the promise check and by the review of the code at the start of the round.

## Cause
The list was worked out from the keys that the owner had open. A checkpoint names only about a kilobyte of those, and a new owner answered before it had reopened the others. It could not ask a lost site for its claims at all.

## Fix
Each pending window is a row in the alert log, with no cap (`Command.Pending`, `PendingRows`). The owner brings a key's rows up to date after it has evaluated the key, when no other key is due (`PendingLister`).
A page is read from those rows, and from the changes that are on their way to them (`ListedWindows`).
If a key's windows are too costly to work out in a turn, one row stands for them with the reason `evaluating`. The ordeal found such a row without that reason, in seeds 400674 and 1000000005.

A new owner has the rows from its first moment. It reopens their keys at leisure, and so does any owner when the unheard sites change (`ListedKeyScan`). It keeps a row that it can't work out again for want of a lost site's reports.
The last owner may have died before it logged a row. So the new one answers only once it has the names of the keys that were spoken of since the checkpoint: from the heard sites' replays, and from the lost sites' [marks](window-is-not-held.md).

A site can be overdue for seconds before it is called unreachable, as on starved machines. The list was then answered as if all were well, which a later promise check found.
A question now waits until it is known who is heard, or gets 503, as the list of rules already did.

## Test
The tests of `SentEventsAreForgottenTest` and `KnownEventsAndLongWindowsTest` that read the list after a takeover, `PendingListTest`, and `CostlyVerdictTest.heldWindowsThatAreTooCostlyToListShowAsEvaluating`. The ordeal now holds each page against the history (`ListingCheck`).

## Cost
Nothing while all sites are heard. While one is away, each pending window is written to the log once, again when its probability or its sites change, and once more to remove it.
The log has a new command. For a moment after a takeover during a cut the list is not answered, where it used to be answered wrongly.
