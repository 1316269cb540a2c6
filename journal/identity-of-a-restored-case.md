# A restore can miss a case's identity

Both are open. Neither loses an alert or an edit.

## An untouched case loses its id

A tester (a model) found it. The coordinators lose their disks and raise a case's alerts again, which opens a new case. The backup's case then brings no alert and no edit, so the restore calls it `present`, and its id gets 404.

We tried joining it with the new case if that is untouched too, and the log has never had the backup's. That brought the id back. But `RestoredHistoriesTest` then found, in its 1,979th history, a repeated restore that changed something, so we took it out.
`RestorePlannerTest.anUntouchedCaseGetsItsIdBackThoughItsAlertWasRaisedAgain` is expected to fail.

## Two backups that disagree leave an empty case

`RestoredHistoriesTest` found it in its 3,577th history. One backup has a case open, and another, from before a loss, has it closed. The first is joined with the key's open case, and so is no longer known by its opening.
The second then comes back as a closed case without alerts, which a repeat of the first restore joins too. A fix needs a record of which case has taken in which. We have not tried that.
`RestoredHistoriesTest.aRepeatAddsNothingAfterTwoBackupsThatDisagreeOnACase` is expected to fail.
