# A restore can miss a case's identity

Neither bug lost an alert or an edit. Both had one cause: the log forgot which case had taken in which.

## An untouched case loses its id

A tester (a model) found it. The coordinators lose their disks and raise a case's alerts again, which opens a new case. The backup's case then brings no alert and no edit, so the restore calls it `present`, and its id gets 404.

We tried joining it with the new case if that is untouched too, and the log has never had the backup's. That brought the id back. But `RestoredHistoriesTest` then found, in its 1,979th history, a repeated restore that changed something, so we took it out.

## Two backups that disagree leave an empty case

`RestoredHistoriesTest` found it in its 3,577th history. One backup has a case open, and another, from before a loss, has it closed. The first is joined with the key's open case, and so is no longer known by its opening.
The second then comes back as a closed case without alerts, which a repeat of the first restore joins too.

## Fix

From level 15 a case lists those that it has taken in, each with its id, its opening and its last reopening. The list is part of its head, so backups have it.

- A backup's case that brings nothing new is joined only the first time that the log hears of it. That is what the first try lacked.
- A verdict from before the case's own reopening no longer takes it out of its host. A later verdict still does, with its id and its alerts.
- The id of a joined case gives its host, so links to either go on working.

We rejected sending every later part of a joined case to its host. The host may have been closed since, and its verdict would then cover alerts that it never had.

`RestoredHistoriesTest` now also checks that no id stops working, and that every case of a backup stands alone or is a part of another.
Of 12,000 further histories, two still changed something in a repeat. In one, an open case had got a later status from a case that it took in, and with that took alerts from a verdict. Now only the backup's own status counts for its claim.
In the other, the parts of a case each set an assignee whose edit lay in another case. Now only its own history does.
A run of 30,000 then had six more, of three kinds: an alert that went from one open case to another and back, one that came under a later verdict which had never seen it, and a wrong date of reopening. With those mended, the same 30,000 pass.
