# Open bugs in which a match expires before it can be judged

These are arguments. None of the rejected changes was built.

| bug | why the alert can't be had | rejected change, and why |
| --- | --- | --- |
| A rule reaches a site after its events have expired there: a restore had lost it, or the site was cut off and short of memory. | The events exist nowhere. A site that has not heard of a rule can't know which to keep, and a window may be 31 days long. | Keep every event for 31 days, which [takes 455 GB at a mean site](windows-of-days.md). A site already keeps a spare hour while it is cut off, and gives that up only so as not to refuse its senders. |
| A rule lags, or a key floods, for over an hour. | Its work arrives faster than it can be done, so the backlog grows for as long as that lasts. Any store is finite, so something must be dropped or refused in the end. | Keep the events until the backlog is worked off. That only moves the limit to the site's memory, and then the senders of all rules are refused for the sake of one. The narrowest cause must give way first. |
| Loads are so slow that matches expire, and their `gap` names a site that had no fault. | The same, with the coordinators as what is too slow. | Name no site. A `gap`'s site says whose events the lost matches have, and not who is to blame, and readers search by it. |

`LaggingRuleTest` and `NeedlessGapTest` check that such matches get their `gap`. The alerts are expected failures of `LaggingRuleTest`, `PausedKeyTest` and `SiteWithoutRoomTest`.
