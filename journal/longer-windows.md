# A rule that reaches back to expired events

It was found by the review of commit 6c9dd5b.

## How it showed

A rule of three hours was put into a cluster that had run for 90 minutes. With no fault at all, an alert said 0.81 and `unheard: []` where the truth was 0.9, and a key that matched was called `clear`.
A rule of one hour that was put while a site was cut off lost a match when that site returned half an hour later (also ordeal seeds 7100344, 13060663 and 1013160501).

## Cause

A site keeps 67 minutes of events and the longest window that it knows of. A longer rule became live although the events of its first windows had expired. A site that was cut off went on expiring them, since it had not heard of the rule.
Our first answer logged a `gap`, named the healthy site as `unheard` for some of those windows, and judged the others on what was left.

## Fix

- A site says, when it opens a rule, whether it lacks events for it. The version is then refused (`MissingEvents`). Nothing is refused for events that are still there, however long the window.
- While that refusal is shown, the catalog has the sites keep events for its window, so the same put succeeds later. The reason says when.
- A gateway confirms a site's catalog every two minutes, and the site logs that. A site that gets no confirmation keeps what a rule of one hour would need that was put just after the last one.
  So such a rule is whole after a cut of any length, and preparing need not wait for the site.
- Nothing bounds what a longer rule would need from a site that stays away. So it is refused while one of its sites is unreachable, unless its lane already has a window as long.

No site is `unheard` for expired events any more. The `gap` is left only as a last resort: see below.

A review found two holes in this.

- The expiry of one stream's events refused a rule on any other, even on a stream that had just been created. A site now tells expiry by stream. After a restart from a trimmed log it takes
  every stream of that log's first checkpoint to have lost events, since the checkpoint does not say which have.
- The events that a site keeps while it is cut off, or for a rule that was refused, could fill its memory, and it would then have refused senders. A site that has no room for new rules now logs
  that it keeps events only for the rules that it has.

## A rule that reaches a site too late

A rule can still reach a site after some of its events have expired there: when a cut-off site brings it back after a restore of the alert log, or when a site was short of memory during a cut.
The log got a `gap`, but the windows in it were judged on what was left. An alert said 0.81 where the truth was 0.9, and a revision claimed to count a site whose events were gone.

Such a window now gets an alert or a revision only if the events that are left make its hit certain, since that probability is exact whatever is gone (`EvaluationContext.isWhole`). The `gap` stands for the other hits.
Its key is `pending`, and never `clear`. While the site that lacks events is unheard, alerts that name it are exact, and are raised as ever.

That claim of a site now silences a rule, so it is believed only of events that are over an hour old. A stolen member can't use it against the fresh windows of a rule of up to an hour.

## Test

`LongerWindowTest`, and `StolenMemberTest.aClaimThatFreshEventsHaveExpiredSilencesNoRule`. Each test of the former failed before its fix. The checker has no excuse for these windows, and seed 7100344 is in `OrdealTest`.

## Cost

- A rule of over an hour may have to be put twice, up to 23 hours apart. Meanwhile all sites keep that much, whichever sites the rule covers.
- A site that is cut off for long keeps up to 127 minutes of events, where it kept 77 under rules of ten minutes, unless it is short of memory.
- One small message to each site, and one entry in its log, every two minutes. The catalog and the site's checkpoint each have one more field.
- The events are gone, and nothing says which keys they had. So in such a `gap` no key gets an alert for a hit that is not certain, even one that lost nothing. For a rule of up to an hour, those windows ended at least
  seven minutes before the site learned of it. For a longer rule the `gap` reaches into the future, by up to its window less 67 minutes. A stolen member can cause such a `gap` for a longer rule.
