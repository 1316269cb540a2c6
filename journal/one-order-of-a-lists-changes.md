# One order for a list's changes

An upload, an edit, an alert's action, an expiry and a restore each guessed what the others had done. A tester (a model) showed nine wrong lists with that one cause, and none needed a fault.

An upload stood where it was asked for, and kept each later *edit* on top. But an edit is only a result, worked out against the entries that the upload replaces. And a change that changed nothing left none.

## When a change during an upload is judged

| option | why, or why not |
| --- | --- |
| Put the upload at its commit. | It would undo edits that were confirmed while its file arrived, which is [an earlier bug](upload-over-later-changes.md). |
| Hold changes until the upload ends. | A bar is due in 3 s, and an upload takes minutes. The log does not even know of an upload while its file arrives. |
| Keep a journal of all changes, and replay it. | A list without uploads would keep each alert for ever. |
| Let `present` and an empty removal make a version. | Every site would get an update for each repeated alert, and an empty removal would be a first filling. |
| **Keep for each entry what its changes have asked for.** | Chosen. `ListOrder` works the entry out anew from the file when the upload commits. |

A person's edit hides all before it, so only its version is kept. An alert leaves a *claim*: its window's end and the expiry that it wants. A later claim hides an earlier one unless that has a later window or expiry, so one or two remain.
A change without a version is placed by the version that it found, and by its date if that is the upload's floor. The list's head has the last such date, and an upload is dated no earlier.

An alert for old calls is the one change that is placed before the upload, and only if the upload removes its entry. Its client has seen `extended`, which only that order gives.

The entries that come out differently get further versions of 500 each. In the upload's own version, a site would miss them at a first filling.

## A restore is one change

| where its expiries and reasons go | |
| --- | --- |
| edits after the commit | As it was. Each moment between was a wrong list. |
| edits that the commit writes | One command would write three rows for each of millions of entries, while alerts wait. |
| **rows of the upload, staged like its pieces** | Chosen. The commit only names them, and expiry reads them beside the edits. |

They travel in the file itself, after a tab. So a restore, a recovery and a person's `put` of a site's copy are the same upload. A line of its own for the note would have passed to the wrong entry under `grep -v` or `sort`.
A site is sent the expiries as edits on top of the run, before the version is complete. That needed no change at the sites.

## What an upload has removed

| option | |
| --- | --- |
| Keep each old upload for the lateness. | 48 hourly uploads of 10 million entries take 2 GB. |
| A row for each removed entry | Emptying a long list would write millions, and delete them again one by one. |
| **A run of the removed entries, which the uploader stages** | Chosen. It is as large as the change, and one range to delete. |

An alert reads one piece for each upload since its window's end that has removed anything. One that is on time reads none.

## What the property test found

`OneOrderTest` holds each answer and each list against a model that replays all changes. It fails in its first history at level 15. In our first version of the fix it found:

- An old call was dropped even where the file kept its entry for less long.
- A `present` just before an upload counted as after it, since both had the same version.
- A second restore took the first for a person's change, if alerts had stayed on top of that.
- Two overlapping uploads disagreed on since when an entry was listed.

It has to allow two answers where an entry expires during the upload that removes it, since both orders are right.

## In the ordeal

Its desk now puts the list slowly while alerts act, and `ActionCheck` holds the result against the file and those alerts.
Seeds with `WITH_LOST_LISTS` also restore the log without changes of lists. `LostLists` then logs what a recovery does, and stands for the operator where only one site has the changes. `ActionCheck` demands the sites' entries, lengthened by later alerts.
Of 21 such seeds, six lost a list, and none had a wrong list or action. Of the 11 whose times we looked at, four had late alerts, which we did not trace. A copy is still never older than the last change of a rule, which is why so few lose anything.

## Cost

An action writes its claim into a row that it wrote anyway, and a `present` writes two more. An upload of a list reads the old one once more, and logs what it removes.

These are three runs at each level in turn, with 20,000 keys, a store in memory and a crowded machine. We ran no rig.

| | level 15 | level 16 |
| --- | --- | --- |
| an alert that adds its key, in µs | 15 to 78 | 16 to 39 |
| one that says `present`, in µs | 15 to 22 | 19 to 24 |
| the commit of an upload during which all those came, in ms | 41 to 123 | 138 to 403 |

So a commit takes three to six times as long for each entry that was changed meanwhile, and alerts wait for it. One with no such change costs as before.
