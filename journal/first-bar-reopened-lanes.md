# The first bar made rules read all their events again

A tester (a model) left a list empty, as the manual suggests, and saved a million calls. After the first alert had added to that list, the next matches took 11 to 40 s.

## Cause

An action holds only for later events, so the list is first filled empty. Any first filling gave new ids to the lanes that test the list, and a long rule a new archive, although an empty one can change no answer.

## Fix

From feature level 16 the catalog names the lists that began empty. Their lanes keep their ids, and an archive keeps the name that it had while the list was unfilled. It only stops taking candidates for that list.

The hard part is the moment between the catalog and the list's first version. A site opens no lane without its filled lists, so a member that replayed from a checkpoint of that moment would lack a lane that the others have.

| option | what decided |
| --- | --- |
| Never wait for a list that began empty | A new site would test events against nothing, while the list has long had entries. |
| Take the mark out of the catalog once all sites have a version | A site that loses its disks just then has the same problem. |
| **A site that knew the list as unfilled need not wait, and its checkpoints say so** | Chosen. It follows from the site's log alone. |

If such a site gets a later version first, that holds only for later events.

## Cost and test

The catalog has one more name for each such list. `ActingRuleTest` restarts a site in that moment, under a short rule and a long one, and `SiteListsTest` has the later version.
