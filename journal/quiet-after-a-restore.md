# A key is alerted again within QUIET after a restore, while a site is cut off

It was found by the review of commit 6c9dd5b.

This is still open, and can't be mended without giving up another promise.

## How it showed

All coordinators returned with empty disks while one site was cut off. 99 keys were then alerted again within `QUIET`, under another `id`.

## Cause

Take a key whose first hit lies wholly at site A, and is alerted. A is cut off, and the log is lost. A second hit then comes at site B, within `QUIET`.
Now take another history, in which A never had those events. In both, the coordinators have an empty log, and B has the same events and has been told nothing of the key.
In the second history the hit at B is a match, and must be alerted within 2 s with A as `unheard`. Coordinators that can't tell the two apart alert it in both.

## Fix

None. These were weighed by reasoning:

| option | what decided |
| --- | --- |
| Hold all alerts after a restore until every site is back | One absent site would stop all detection, and new matches would be missed for good after an hour. |
| Read the first alert from what sites were told | Only sites with many events of the key are told that an alert stands. B in the case above is told nothing. |
| Send every alert's key and end to other sites | That makes the sites further copies of the alert log, for as long as `QUIET` lasts. Any of them can be the one that is cut off. |

We also tried holding only the alerts of rules with `QUIET`, for one such span after the loss and while a site is unheard. The expected failure then passed, with the rest of its class.
But every new match of those rules then waits for the absent site, for as long as `QUIET` lasts, and expires after an hour. A repeat that follows a `gap` is the lesser harm, so we did not keep it.

A later design told each alert to two sites, chosen by its key. It would cover one absent site, but not those two, nor an alert of the last moment. Each note would need a signature that outlives the log, or a stolen member could silence any key.
It would also have to stay at the sites for as long as `QUIET` lasts, and all alerts would wait for the notes after a loss. It was not built.

The restored log itself keeps `QUIET`, and the second alert follows the `gap` that tells readers of the loss. A rule with `WAIT FOR ALL SITES` holds its alerts until the site is back.

## Test

`RestoredLogTest.quietHoldsAcrossEmptiedDisksWhileTheSiteOfTheFirstHitIsCutOff` is expected to fail.

## Cost

None.
