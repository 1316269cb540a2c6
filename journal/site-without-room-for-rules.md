# A site at 85% of its cache budget silenced rules, and was never heard again

It was found by the review of commit 6c9dd5b.

## How it showed
A site whose cache was between 85 and 100% of its budget took every batch, and looked well. After a new rule and a cut of 5 s it was never heard again.
Coordinators that restarted never became ready. A change of a threshold from 0.8 to 0.81 silenced the rule at all sites, and so did the coordinators' own change
of its filter. After 66 minutes the rule's matches were lost with no `gap`.

## Cause
Above 85% a site did no work for any rule that it had not started, whether that rule was preparing or in force, and told nobody. The coordinators activated the
version after 55 s all the same, and then waited for the site to open it.

## Fix
The limit now holds back only a version that is preparing. After 5 s of that the site says so (`Message.NoRoom`), the version is `refused` with the reason, and the old one stays.

A rule that is in force is always indexed and opened, so the site is always heard. That covers a new filter, lanes that are reopened after a loss, and a rule that went live while the site was away.
Its backlog may use the memory that is kept for new events. Only when even the reserve is used up does it wait. It is then `lagging`, its alerts wait at all sites, and it leaves a `gap` for what expires.

## Test
`SiteWithoutRoomTest`. `FloodedSiteTest` used the old limit to keep a rule in force from catching up, and now fills the reserve for that.

## Cost
No rule that needs a site's cached events can be added or changed while that site is above 85%. A rule that went live while a nearly full site was away can push it over its budget, and its
heaviest sources then get 429. The links have one new message.
