# Alerts left out a site that had just been added or removed, and did not name it

## How it showed

A site saved a call and was then removed. Two more calls at another site made an alert with a probability of 0.81 and `unheard: []`, although the window's saved events gave 0.99.
An alert that was raised while a new site was being listed had the same fault. Found by the review of the code at the start of the round.

## Cause

`unheard` was drawn from the sites that the alert's owner knew. Those did not include one that had left, or one that the owner had yet to read of in the log.
A coordinator with a new deployment file also let the new site save before the log listed it.

## Fix

- An alert names every removed site that can have had an event in its window (`ShardEnvironment.propose`). Revisions already did, and now take the same path. No window waits for such a site.
- A proposed alert says how many sites its owner knew, as a checkpoint does, and the log refuses it if that is too few. The owner has then read of the new site, starts anew, and raises it again.
- A site gets its first catalog, without which it saves nothing, only once the log lists it. So an alert that precedes the listing can lack none of its events.

## Test

Four cases of `SiteListTest`, from `anAlertNamesARemovedSiteForAsLongAsItsWindowCanHoldThatSitesEvents` on. Each failed before its fix.

## Cost

For a window and a minute after a removal, the alerts of the rules that covered the site name it, even if it was drained first and the rule waits for all sites. No revision follows them.
A proposed alert is two bytes longer, and the stored record is as it was. An alert that crosses the listing of a site waits for the takeover which that causes.

A removed site that is cut off and has an old file [goes on saving](removed-site-saves-nothing.md). What it saves more than a minute after its removal is named nowhere.
