# Open bugs in which two histories look alike

In each of these, the nodes see just the same in a harmless history and in a harmful one, and the promises ask for different answers. These are arguments. None of the rejected changes was built.
[The reboot](reboots-and-witnesses.md) and [the event that was dated ahead](lost-events-dated-ahead.md) have since been narrowed, by giving the nodes more to see.

| bug | the history that looks the same | rejected change, and why | expected failure in |
| --- | --- | --- | --- |
| Offsets are used again after [a rollback in place](rollback-in-place.md) that empties `/dev/shm` without a reboot, of most voters, or of one while a second lags and the third is down. | A crash at the moment of the snapshot, and a start in new containers. | Jump whenever most voters have restarted. With a `gap`, each such crash reports a loss where there is none. Without one, a reader at a lost offset can be refused, but offsets stop being consecutive after a mere crash, and a lost alert that is raised again reaches its reader twice with no sign. | `LogWitnessesTest` |
| A reboot of most coordinators gives a `gap` with nothing lost. | Machines that start from snapshots of their volumes. | Ask the sites first. They hear of a record after its reader does, so the last records would vanish silently. A mark of a clean stop is in the snapshot too. Serving a record only once a site has its mark would stop alerts while the sites are away. | `RestorableGroupTest` |
| With one member gone, a reboot of a second stops the group. | The second starts from a snapshot that lacks a batch which only it and the absent one held. | Trust a rebooted disk. That loses an acknowledged batch without any command. Waiting for all three disks on each batch would stop saving when one fails. For the same reason `force-vote` must record a loss. | `VoteGateTest` |
| A site that is rolled back while cut off uses `seq` again. | A cut-off site that was only rebooted. | Jump at each restart that no coordinator confirms. A site must go on saving while cut off, and number without gaps. | `LostSiteLogTest` |
| The loss of all disks of a site and of the coordinators goes unnoticed. | A new cluster. | Keep a mark beside the deployment file. A node writes nothing lasting outside its data folder, and a new machine would lack the mark too. A restore of a backup does leave a `gap`. | `LostSiteLogTest` |
| A held-up change without headers undoes a later one. | [A new change with the same bytes.](abandoned-rule-change.md#why-no-server-can-do-without-the-header) | Answer 428. That breaks every client which sends the documented plain `PUT` or `DELETE`. | `RuleChangesTest` |
| An event that was dated ahead, and then lost or removed unreported, is missing from a `SETTLE` window that begins up to a minute after the loss. | The same loss without that event, in which the window is a true match. No node has a trace of either. | Judge no window that begins in that minute. After every loss a further minute of true matches would get only the `gap`, for the sake of an event that hardly any sender makes. The `gap` already spans that minute, so a reader can tell which alerts to doubt. | `SettleWithLostEventsTest` |
| A removed site that is cut off goes on acknowledging events. | A site that is only cut off. | Let `site remove` refuse an unheard site. The command only edits a file, which takes effect at a later restart, and the cut can begin in between. A dead site is unheard too, and must stay removable. | `SiteListTest` |

## One that could be fixed, but only by a new design

**A lost change that only one of several sites holds must be put again.** To the coordinators it looks like a list that a stolen member has made up, and taking it would let that member blind all other sites.
They would have to sign a digest of each version, as they sign the catalog. Sites would have to keep reasons too, which are an analyst's notes. (`LostListTest`)

## What an earlier fix leaves

At level 8 [a catalog has no stamps](stale-catalog-passed-on.md#merging-name-by-name), and that level must replay as it always has. `insitu upgrade` ends that. From level 15 a catalog has the stamp of every rule in force. Those of all deleted names would make it grow without bound, so a name that it lacks may have been deleted as late as its 2,000th change.
That took a new rule for deleted which only a cut-off site knew. But a catalog also tells which span its own log had lost, and it can't have deleted a rule from there, so such a rule now stays (`TwoLossesTest`).
In the other order of the two catalogs, a rule whose deletion has left the list has always come back. A filter of the deleted names would only put that off until it is full.

Without [the old authority's certificate](new-authority.md#what-is-left), coordinators that have lost their log can't tell a site's catalog from a forged one.
