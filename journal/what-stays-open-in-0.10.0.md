# Known losses and wrong answers that stay open

For each of these a design had been named. The first was built and dropped. The others were weighed by reading only, so they have no figures.
Those that a node could be made to know better now stand in the known issues, and no longer among the limits that no design can remove.

## A false `SETTLE` alert after the loss of a first event that was dated ahead

We let every loss stop a further minute of windows, and ran `SettleWithLostEventsTest`. Its expected failure passed. But all 12 cases of `aWindowThatMayLackThemGetsAGapAndNoAlert` lost the true match that follows their loss.
That trades a false alert for missed ones, after every loss and every removal of a site. The false alert needs more than we had written down: no window that begins before a loss is *accepted* is judged, so the operator must accept it within a minute of the site's last save.

## The others

| bug | design | why it was not built |
| --- | --- | --- |
| A list's lost change that one site holds must be put again. | Sign each version's digest. | The digest must resist a thief and follow every edit, and each update to each site would carry a signature. A change reaches all heard sites within a second, so this takes a loss of the log while all but one are cut off. It is announced, and nothing is lost. |
| A flooding key or a lagging rule gets a `gap` after an hour. | Keep undecided events. | [It moves the limit to the site's memory.](matches-that-expire.md) |
| That `gap` names a site and not the rule. | Keep debts by rule. | Only the owner of the moment knows the rule. A successor learns of the loss from the sites' ages, and would write the site's gap as well. |
| `/v1/pending` leaves out matches of a backlog. | List each key that a replay names. | Most of those are decided, and the unread rest is still missing. Such a page says that it is not complete. |
| A rule says `lagging` for seconds after it has caught up. | End it at once. | The lead learns that a teammate's lag has ended only from its silence. Each owner would need a row of its own in the log. |
| A rule says `live` while up to seven keys wait for a load. | Let one key be enough. | [A key that floods](late-replay-said-live.md) would make its rules lag. |
| Events are dated early after a freeze of under 0.75 s. | Watch the other members' monotonic clocks. | A batch can still be read before their next message. Only [a round trip for each entry](frozen-member-misdated-a-batch.md) is exact. |
| A key is alerted twice within `QUIET` after a restore. | Tell each alert to two sites. | [Sealed deposits](older-webhook-after-a-loss.md) would make such notes safe. But each alert would cost two more messages, and all would wait for the notes after a loss. |
| Offsets are reused after a rollback with no witness. | Skip them whenever most voters restart. | [Each such crash would report a loss.](losses-that-look-like-restarts.md) |
| A loss of all disks passes for a new cluster. | An explicit founding step. | Every documented way to start a cluster would need it. |
| Rules under a retired authority are refused. | Keep retired authorities. | They must lie outside the lost folder, which `authority.pem` does. An authority may also be retired because it was stolen. |
| A first filling reaches back only 50 million events. | Limit them by the free disk. | Members' disks differ, and all three must keep the same events. |
