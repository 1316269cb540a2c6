# Coordinators disagreed on which sites there are

It was found by the review of commit 6c9dd5b.

## How it showed

- A coordinator whose machine was off while a site was added took over, and left that site out. Its matches had no alert, and `status` exited with 0.
- Between the restarts that add or remove a site, 57 of 100 matches had no alert after a minute.
- A location that had restarted with a new site in its file took over before that site was running, and raised no alert at all.

## Cause

Each coordinator took the sites from its own `deployment.json` when it started. An owner waited for a site whose gateway did not know it, and giving a site up takes probes from a majority of the locations.

## Fix

The alert log keeps the list (`SiteList`). Each coordinator proposes the one in its file (`SiteListing`), and the log merges them. The roster names every site that there has ever been, so a file tells a site that was removed from one that it has not heard of.
Seats are only ever added and vacated, and so the order in which files arrive does not matter.

A running coordinator follows the log. It changes its links, drops its shards, and takes them over again from their checkpoints with the new sites. That is the path of every takeover, and spares each class a way to change its sites.
A coordinator whose file lacks a change says so in `status`, which then fails. So does one that has yet to take up a change in its file. A warning of a lagging site hides neither.

Coordinators learn of a new site as they apply the log, and one that is behind passes over that site's events. So a checkpoint says how many sites its owner knew, and the log ignores one that
knew too few. The next owner then replays from before the site was added. If the log has ever gone back in time, a site that is new to it may have been running all along, and all is replayed.

## Test

`SiteListTest`, whose cases all fail without the fix. `SiteRemovalTest` checks the warning on real nodes.
`SiteListFaultsTest` adds one site and removes another under load, among cuts, pauses and restarts with old files. It passed 60 seeds, and keeps three.
`LoggedCheckpointTest.oneFromAnOwnerThatHasYetToLearnOfANewSiteIsIgnored` fails without the check of checkpoints.

## Cost

There is a new command in the log. A change of sites costs one takeover, where it cost a restart of each coordinator. A removal can no longer be undone by going back to the old file.

The log has no addresses, so a coordinator with an old file waits for the new site to dial it. The log [refuses the alerts](alerts-across-a-change-of-sites.md) of one that has yet to learn of that site.

If the log and every coordinator's file are put back to before a site was added, nothing is left that knows of it, and the site takes that for a cut. Alerts leave it out without naming it until it is listed again.
Its matches are then alerted. At first those that had expired got no gap. The site's incarnation says when its log was begun, so the alert log now writes a gap from then, or from the restore, up to an hour ago
(`SiteListTest.aMatchThatExpiresWhileItsSiteIsForgottenGetsAGap`, which fails without that).
That gap first began at the latest restore, so a second one hid it, as an independent tester of the logs showed on real processes. The log now keeps the time of each loss, and takes the first since the site began
(`RulebookTest.theGapOfAForgottenSiteBeginsAtTheFirstRestore…`). The gap is wider than it need be if an earlier restore had not forgotten the site.
