# A cut-off site used a list's entry after it had expired

The documents admitted it. A caller who was trusted for a week stayed so for as long as the site was cut off, and their matches were never alerted. `ExpiredEntryTest` shows the lost alert.

## Cause

Only the coordinators removed entries. Sites kept the expiries, but only to give them back after a loss.

## Fix

From feature level 13, every member leaves out the entries that are 5 s overdue by its log's last beat (`SiteLists.lapse`). A site in touch has got the removal by then, so nothing changes for it.
What is left out follows from the expiries and the beat alone, so nothing is logged, and a replay comes to the same.

The entries are only hidden (`HeldList.Lapse`). The next version is made from the whole one, because an upload may have made an entry lasting, and its difference would not bring that back.
The site names the instant as `expired_by`, so that anyone can still work out what each event was tested against. The ordeal's checker does that from the coordinators' expiries.

`SiteListsTest` has the entry that is renewed.

## Cost

Each expiry that passes has a member go through the list's expiries once. A site now also drops an entry that was renewed during its cut, until it returns.

## What is left

- A site does this only if it knows all of the list's expiries, so not beyond 100,000, since its members might then keep different ones.
- An edit still waits for an upload that is on its way to the site. Applied to the older entries, it would make a version that the list never had, and events could not be tested against any version that `reference` can be given.
