# Coordinators disagreed on which sites there are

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
A coordinator whose file lacks a change says so in `status`, which then fails.

## Test

`SiteListTest`, whose cases all fail without the fix. `SiteRemovalTest` checks the warning on real nodes.
`SiteListFaultsTest` adds one site and removes another under load, among cuts, pauses and restarts with old files. It passed 60 seeds, and keeps three.

## Cost

There is a new command in the log. A change of sites costs one takeover, where it cost a restart of each coordinator. A removal can no longer be undone by going back to the old file.

The log has no addresses, so a coordinator with an old file waits for the new site to dial it. Coordinators learn of a new site as they apply the log. One that is seconds behind could leave out events
that the site saved in its very first seconds, which is why the guide says to wait for `status` before sending any.
