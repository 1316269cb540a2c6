# The journal

One file for each key decision: the problem, the options with their numbers, and what we got wrong.

**The filter**
- [What a match is](match-semantics.md), and how its probability is found.
- [Who holds the slack](who-holds-the-slack.md): allowances, claims, storms, and giving up. Later, [tightening and wide claims](tightening-and-wide-claims.md), [needs before shares](needs-before-shares.md), [tightening unasked](tightening-unasked.md), and [storms under several rules](storms-under-several-rules.md), which also has late events and dear rules.
- [Bytes for whole rulebooks](whole-rulebooks.md): ceilings for each rule, under claims that all share.
- [200 rules at one site](many-rules.md), on real processes.
- [A site's cost under many rules](a-sites-cost-under-many-rules.md), when most keys are new.
- [A crowd's keys under many rules](keys-of-a-crowd.md): popular numbers, call centres, and slow sites.
- [Hot keys](hot-keys.md), and [a key that floods](flooding-keys.md).
- [The stall that was no change of lane](changing-lanes.md).

**Files and connectors**
- [A file's rows bring ids](ids-of-rows.md), in place of the sender's guesses.
- [Connectors of the whole cluster, keys side by side, a generated client, and schema registries](connectors-of-the-cluster.md).
- [Acting on alerts](acting-on-alerts.md), and what a switch's lookup costs.
- [Where a webhook starts, and what a 409 to a repeat means](webhook-start-and-409.md).

**Bytes on the wire**
- [Teams and the beat](teams-and-takeover.md), [what a standby needed](standbys.md), and [recovery from an empty start](recovery-from-empty.md), which replaced the standbys. [Profiling its takeovers](takeovers-profiled.md) on real machines.
- [Who is warm, and who is promoted](who-is-warm.md): one rule for failures and planned work, and what Spin found. [The last second of a promotion](the-last-second.md): its phases, and the waits that went. [Staying warm](staying-warm.md) when members come, go or pause, [why one promotion led to the next](flapping.md), [a voter that catches up](voter-that-catches-up.md), and [a log that is short of cores](a-log-short-of-cores.md).
- [The encoding](wire-encoding.md) and [the links](links.md) under it.
- [A fair `central`](one-event-one-record.md), late events, and the workloads that we compare on.
- [Beats as datagrams](datagram-beats.md), [where a storm's wire bytes go](wire-bytes-of-a-storm.md), [what a push and a request take](keys-that-are-pushed-again.md), and [the bytes between locations](bytes-between-locations.md). With a standby: [naming the pushes that it is fed](naming-relayed-pushes.md), [sparing the third location](sparing-the-third-location.md), [what still crossed twice](saying-it-once.md), and [a smaller copy](a-smaller-copy.md). [How near the bytes are to their floor](the-floor-of-the-bytes.md). [The costs of earlier builds](earlier-costs.md).
- [Accepting a loss](accepting-a-loss.md): what happens when most of a site's disks are gone.
- [Who votes in the alert log](alert-log-voters.md).
- [The baseline](baseline.md), and [the comparison with Flink](comparison.md).
- [One table of obligations, and one scheduler](obligations-and-scheduler.md), in place of the shards' flags and queues.
- [The full size](full-size.md): 400 sites on real machines, and [how such a run is checked](field-test.md).
- [The full size, on limited lines](full-size-on-limited-lines.md): what only many machines showed.
- [The full size again, and takeovers with full windows](full-size-with-a-line-scheduler.md).
- [Takeovers at the full size](full-size-takeovers.md).
- [Takeovers at a storm's peak, with a site away](full-size-at-the-peak.md).
- [Where the time goes at the full size](where-the-time-goes.md), with a standby.
- [A large carrier](a-large-carrier.md): 1,000 sites and 300 million phones on many machines. [A site that is left out at a promotion](left-out-at-a-promotion.md), and [hundreds of slow sites](hundreds-of-slow-sites.md).
- [A real carrier's traffic](a-carriers-traffic.md), and [what its seldom-seen keys need cost](keys-that-are-seldom-seen.md).
- [Fifty sites](fifty-sites.md) on the sharded coordinator: bytes, faults and six failures, and [what it can carry](coordinator-capacity.md).

**Keeping data**
- [The replication library](replication-library.md), [the layer on Ratis before it](replication-on-ratis.md), [the libraries' bugs](library-bugs/README.md) and [the vote gate](vote-gate.md).
- [The alert log on disk](alert-store.md), and [how it shares itself in a flood](alert-floods.md).
- [How a snapshot is fetched](fetching-a-snapshot.md), and [finding a coordinator whose records differ](comparing-records.md).
- [What goes into a site's log](the-sites-log.md), and [how it saves each record once](record-identity.md).
- [Records that come hours late](late-records.md): where their events and ids lie, and how a lateness changes.
- [Streams in the log, and a log that goes back in time](streams-and-restored-logs.md).
- [Offsets after a restore, and commands that fail](offsets-after-a-restore.md).
- [Reading batches](ingest.md), and [correcting senders' clocks](sender-clocks.md).
- [What one event and one window may cost](sliding-windows.md), and [refusing work before it is acknowledged](backpressure.md).
- [Cluster time through restarts](cluster-time.md).
- Memory and processor time of [a site](site-memory-and-cpu.md), [which works in blocks](a-site-in-blocks.md) and [reads its keys less often](reading-keys-less-often.md), and of [a coordinator](coordinator-memory.md).
- [A feature level](feature-level.md), so that a change of format needs no empty disks.
- [A build works at two feature levels](two-levels.md)
- [Layers of the coordinator](layers-of-the-coordinator.md), and the modules that came out of it.
- [Clients as witnesses](clients-as-witnesses.md) against a rollback.
- [One reader for users' files](one-reader-of-files.md), [following a folder](following-a-folder.md), and [Kafka events that went unseen](unseen-kafka-events.md).

**Alerts on time**
- [Shards and budgets](shards-and-budgets.md): why a costly key delays only itself.
- [Costly verdicts and changes of rules](costly-verdicts-and-rule-changes.md): no evaluation without a budget, and an ordeal that replaces rules.
- [Preparing a rule, and letting it lag](lagging-rules.md).
- [A rule that reaches back to expired events](longer-windows.md).
- [What a deleted rule may cost](retired-rules.md), and the failures that nobody heard of.
- [An earlier hit that came along with an answer](earliest-hit-in-an-answer.md).
- [One source of truth on who is alive](liveness.md).
- [Frontiers, and sites that are slow](frontiers.md).
- [An alert does not wait for a slow site](slow-sites.md).
- [What a slow site, and a risen allowance, cost the coordinators](slow-sites-cost.md)
- [A site whose line is slow](slow-lines.md): its gateway speaks for it.
- [Many sites that return at once](returning-backlogs.md) share one credit.
- [Why a flood still makes alerts late on eight cores](floods-on-eight-cores.md)
- [Starved sites, and the "headers" that kept them so](starved-sites.md).
- [One scheduler for a site's line](one-scheduler-for-a-line.md), and [previews of the reports that wait for it](previews.md).
- [A coordinator's processor time, and the memory of a claim](coordinator-processor-time.md).
- [1,000 sites, 200 rules and a billion claims](a-thousand-sites.md): what grew with each.
- [Winning back time for an alert](slack.md).
- [One fault made alerts late after a stall](slack-after-a-stall.md) (open).
- A large carrier's serial threads: [what an alert costs each](cost-of-an-alert.md), and [what a claim costs the control thread](claims-on-the-control-thread.md).
- The collapse at full size: [what a statement costs](cost-of-a-statement.md), [loading at the speed of the lines](loading-at-the-speed-of-the-lines.md), [pacing a load](pacing-a-load.md), [rationed lookups](rationed-lookups.md), [a forecast of lookups that failed](forecast-of-lookups.md), [a key's newest windows](newest-windows-first.md), and [a slow coordinator that made more work for itself](slow-coordinator-makes-more-work.md).
- [A sent event holds the windows of every rule](sent-events-hold-every-rule.md).
- [One record of what the sites have sent](one-record-of-what-was-sent.md), and [a warm or a cold successor](warm-or-cold-successor.md). Later, [a hot standby](hot-standby.md), [how it is copied](copying-a-standby.md), [holes in its feed](holes-in-the-feed.md), [what its first seeds found](seeds-of-the-standby.md), and [a removal that keeps the shards](warm-removal.md).

**Finding bugs**
- [The checks of the first fixes of 0.9.0](checks-of-the-first-fixes-of-0.9.0.md), [narrowing the checkers again](narrowing-the-checkers.md), and [five seeds that were open](five-open-seeds.md).
- [The reference, the traffic and the checker](reference-and-checker.md).
- [Changing a lateness during cuts of hours, in the ordeal](standstills-in-the-ordeal.md).
- [Making the simulator fast](simulator-speed.md), and [making it show a takeover that collapses](simulated-takeovers.md).
- [The ordeal](the-ordeal.md) in the simulator, and [faults on real processes](faults-on-real-processes.md).
- [Sites that were wrongly unheard](wrongly-unheard.md), and needless round trips in a recovery.
- [Revisions that wait for a second site](revisions-that-wait.md).
- [What a successor must remember](pending-through-takeovers.md) of a site that is cut off.
- [When a coordinator has too much to do](overload.md): readers, needless takeovers and slow sites. Later, [one governor](one-governor.md).
- [The independent check](independent-check.md), and [a hostile review](review-of-the-cores.md).
- [The rig](rig.md), which gives real coordinators the load of 400 sites on one machine.
- [The layout, and tests side by side](tests-side-by-side.md).
- [A manual that stands without the journal](the-manual.md).

**The language**
- [Filters for a larger language](implied-filters.md), from the simple rules that a rule implies. Later, [sums of fractions](sums-of-fractions.md).
- [Bytes for rules that nobody tuned for](rules-that-nobody-tuned-for.md), and why a pair does not share its caller's lane.
- [Comparing steps across sites](comparing-steps-across-sites.md), by the ranges of each site's numbers.
- [Evidence that shows each step of a pattern](pattern-evidence.md).
- [Lists](lists.md), [the order of their changes](one-order-of-a-lists-changes.md), [tables](tables.md), [several streams](several-streams.md), [windows of days](windows-of-days.md), [rules with `SETTLE`](settle.md) and [two uncertain steps](two-uncertain-steps.md).
- [A stricter version of a long rule](inherited-claims.md), which copies claims instead of reading the archive.
- [A site under many long rules](many-long-rules.md), and what its archives cost.

**Running it**
- [The console](console.md), [Kafka](kafka-exactly-once.md), and adding and removing [sites](changing-sites.md) and [coordinators](changing-coordinators.md).
- [Tokens that stay revoked](named-tokens.md), [the audit trail](audit-trail.md), [OpenID Connect](openid-connect.md), [renewing certificates](renewing-certificates.md), and [an alarm for stopped detection](detection-alarm.md).
- [Slips of operators and senders](slips.md), and [fair shares in the HTTP server](http-fairness.md).
- [Cases](cases.md), and [backups that merge into a running log](backups.md).
- [Backtests without centralizing](backtests.md), and [shadows](shadows.md).
- [Saves that cross, and files that stop halfway](changing-many-rules.md).
- [Alerts that explain themselves](alerts-that-explain-themselves.md), [searching a million of them](searching-alerts.md), and [investigating a key](investigating-a-key.md).

## Bugs

- [Rules that meant something else than their authors did](functions-at-their-edges.md): negative counts, phone numbers, dead tests and equal times.
One file for each bug: how it showed, its cause, the fix, its test and its cost. A file also says what is left of its bug.

**Lost data**
- [Rows above a header passed for a title](rows-above-a-header.md)
- [A follower missed changes to what it had read](change-above-the-last-kilobyte.md)
- [A source skipped records when Kafka used offsets again](kafka-source-skips-records.md)
- [A fast wall clock made a site drop its events](fast-wall-clock.md)
- [Two histories of one log](two-logs.md)
- [A voter kept a history that the others had lost](overtaken-voter.md)
- [A reused idempotency key split a site](reused-idempotency-key.md)
- [Damage in a site's last log file](damaged-last-log-file.md)
- [One rotten bit in the alert store spread to every coordinator](rotten-alert-store.md)
- [A forced voter that then lost its disk skipped the gap](forced-voter-loses-its-disk.md)
- [A rollback in place of the coordinators went unnoticed](coordinators-rolled-back-in-place.md)
- [A site that is rolled back in place](site-rolled-back.md)
- [A snapshot of the alert log held entries beyond its name](snapshot-beyond-its-index.md)
- [An emptied log used its first offsets again](offset-zero-again.md)
- [A change of owner on running members made their next restart look like a loss](chown-on-a-running-member.md)
- [The copy to Kafka skipped records after the coordinators had run once without their volumes](kafka-copy-skips-records.md)

**Missed, double or wrong answers**
- [`E164` made a foreign number domestic](foreign-numbers-made-domestic.md)
- [A standby took an exhibit for a plain push](exhibit-lost-in-the-feed.md)
- [A snapshot between two writes made a coordinator's log differ for good](premise-on-the-heap.md)
- [An alert whose command threw was lost without a gap](alert-whose-command-throws.md)
- [A site that had missed a raise of the lateness gave false alerts and silent misses](missed-raise-of-a-lateness.md)
- [A retry without times was saved again after a missed raise](retry-without-times-after-a-missed-raise.md)
- [`insitu events` left out archived events](events-of-a-key-lacked-archived-ones.md)
- [Gaps where nothing was lost, and ids that stayed, after a lower lateness](dating-under-a-changed-lateness.md)
- [A lateness below a rule's `SETTLE`, and restores of a lateness](lateness-below-a-settle.md)
- [An alerted phone was clear in the spelling that it called with](key-under-coalesce.md)
- [The standby was called warm though stopping the active coordinator stopped all alerts](warm-without-a-voter.md)
- [Filters that print alike were taken for the same](filters-that-print-alike.md)
- [A withdrawn allowance skipped every 512th key](withdrawal-skips-a-key.md)
- [Two ways in which a catch-up hid a match](ceilings-after-a-catch-up.md), and an ordeal for one site.
- [Removing a dead site lost the alerts that waited for it](removing-a-dead-site.md)
- [Coordinators disagreed on which sites there are](sites-in-the-alert-log.md)
- [Matches that expired in a stall had no gap](gaps-after-a-stall.md)
- [A rule that reaches back to expired events](longer-windows.md)
- [A key's later matches waited behind its flood](matches-behind-a-flood.md)
- [Deleting a lagging rule dropped fresh matches](deleted-lagging-rule.md)
- [Events were saved at wrong times](misdated-events.md)
- [Cluster time moved at restarts](time-that-moved-at-restarts.md)
- [Coordinators lost time that the sites had kept](time-that-the-coordinators-lost.md)
- [A gap that named healthy sites](gap-for-a-healthy-site.md)
- [A cut-off coordinator served empty pages for ever](cut-off-coordinator-serves-empty-pages.md)
- [Raising QUIET alerted a key twice](raised-quiet.md)
- [Commands changed text on its way in and out](text-that-is-not-utf8.md)
- [`send` did not say what it had saved](send-hides-what-it-saved.md)
- [A matching key was called clear in another spelling](key-in-another-spelling.md)
- [Outcomes that sum to just under 1](rounded-outcomes.md)
- [A paused member refused a valid batch for good](paused-member-refuses-a-new-column.md)
- [A pattern's alert lacked a step in its evidence](missing-step-in-evidence.md)
- [Large events were missing from an alert's evidence](large-events-in-evidence.md)
- [A removed site went on acknowledging events](removed-site-saves-nothing.md)
- [An event stream ended without saying why](event-stream-without-an-error.md)
- [A record that the webhook always refuses held up all others](refused-webhook-record.md)
- [A rule that was put again after a restore never alerted](rule-put-again-after-a-restore.md)
- [A paused coordinator carried out a change of a rule long after it was given up](abandoned-rule-change.md)
- [A returning site erased the versions that had been live since a restore](versions-since-a-restore.md)
- [Alerts were raised again under another id after a restore](version-numbers-after-a-restore.md)
- [A mirror that outlived a restore took a new lane for a lost one](lane-ids-after-a-restore.md)
- [A restore moved a rule's `live_from` to the last change of its filter](live-from-after-a-restore.md)
- [A fraud could hide under its own flood](keys-larger-than-the-heap.md)
- [One store for a coordinator's keys](one-store-for-keys.md)
- [A key that met a full disk never got its verdict](paused-key-after-a-full-disk.md)
- [Alerts left out a site that had just been added or removed, and did not name it](alerts-across-a-change-of-sites.md)
- [A key was called clear after a removal, although its window was a hit](key-status-after-a-removal.md)
- [The last revision left out events that the returning site had saved](revision-lacks-late-events.md)
- [A revision was replaced by a gap](revisions-by-any-owner.md)
- [A healthy site with a busy line was named as unheard](busy-line-is-called-unheard.md)
- [A site that returned to a rule that it had missed](unheard-while-preparing.md)
- [A site was named although its reports kept coming](deaf-leader-gets-its-site-named.md)
- [A coordinator that had lost the log went on describing the rules](rules-from-a-stale-log.md)
- [Healthy sites got gaps for a rule that had not begun](gaps-for-a-rule-that-began-later.md)
- [A short cut left a gap although nothing had expired](needless-gap-after-late-events.md)
- [A pass over the keys left gaps without any fault](needless-gap-after-a-rescan.md)
- [A pattern's alert on large events showed events that were no match](match-among-the-events-that-fit.md)
- [A pattern's alert gave up on its steps while their site could not answer](steps-behind-a-silent-site.md)
- [An open stream of one key skipped the alerts of a later rule](key-filter-of-an-open-stream.md)
- [A text with a dotted i was taken for another key](dotted-i-in-a-key.md)
- [A Kafka record went to the dead letters and was saved too](dead-letter-that-was-saved.md)
- [The console kept an old pending list, and rounded long decimals](console-stale-and-rounded.md)
- [A deletion or an activation that was held up took effect in the past](change-that-was-held-up.md)
- [An alert got no revision once one of its sites had been removed](revision-after-a-removal.md)
- [A revision kept a certainty that rested on a removed site](certain-revision-after-a-removal.md)
- [A revision showed too little, or kept a lost certainty](revision-that-lacks-a-step.md)
- [A lost event that was dated ahead](lost-events-dated-ahead.md)
- [An event that was known to be irrelevant held a window](event-sent-twice-held-a-window.md)
- [Matches that had waited for all sites expired under another site's gap](gap-of-a-rule-that-waits.md)
- [A site's gap for lost events stood in for later gaps](gap-under-a-loss.md)
- [A site's gap for lost events was too short for the rules that came after it](gap-too-short-for-a-later-rule.md)
- [An alert that the webhook had set aside showed in no metric](set-aside-record-shows-nowhere.md)
- [`insitu send` refused a valid file](send-refuses-a-valid-file.md)
- [An edited number of shares let matches go unseen](edited-shares.md)
- [A coordinator that was behind with a rule called a matching key clear](key-asked-at-a-stale-coordinator.md)
- [A start without the volumes undid changes of rules](stale-catalog-passed-on.md)
- [A site that was removed along with a restore left no trace](site-removed-with-a-restore.md)
- [A site was named for a moment after two faults](sites-named-for-a-moment.md)
- [The copy to Kafka repeated the whole log after one start without the volumes](kafka-copy-repeats-the-log.md)
- [After a restore, a reader was told that its rule had never existed](lost-rule-has-never-been.md)
- [The node's log masked the offsets that a connector had missed](masked-offsets.md)
- [A console that was opened after a restore listed nothing from before it](console-after-a-restore.md)
- [The console showed that all was well while a window was pending](console-says-all-is-well.md)
- [A damaged `sharding` file was taken for a changed secret](damaged-mark-of-the-secret.md)

**Pending windows**
- [A window with a sent event got a verdict while its site was away](window-is-not-held.md)
- [A held match was missing from the pending list](held-windows-are-pulled.md)
- [The list of pending windows left some out after a takeover](pending-list-is-incomplete.md)
- [In a storm, the list of pending windows was not answered after a takeover](pending-list-in-a-storm.md)
- [An event that came behind a lost report held no window back](event-behind-a-lost-report.md)
- [A rule whose window was changed during a cut alerted a held window](marks-of-a-retuned-window.md)
- [A flooding key left the pending list while its verdicts still waited](flood-that-left-the-pending-list.md)
- [The pending list left out a busy key's later windows without saying so](busy-key-listed-in-part.md)
- [Two decided windows stayed in the pending list](window-listed-by-the-last-owner.md)
- [Rules said `lagging` that had no backlog](lagging-without-a-backlog.md)
- [A lead ended its teammate's lag](lead-ended-a-teammates-lag.md)
- [Each page of the pending list waited a second](each-page-waited-a-second.md)
- [What a page of pending windows waits for](what-a-page-waits-for.md)
- [A pending window outlived the version that had listed it](window-of-the-old-version.md)
- [One long key made the rest of the pending list unreachable](cursor-too-long.md)
- [A key whose alerts came a few at a time was not listed as evaluating](slow-key-is-not-listed.md)
- [A flooding key was not listed under a rule with a small claim](slow-pull-under-a-small-claim.md)
- [Under a backlog, the pending list and the rules' status left out what was owed](listing-under-a-backlog.md)
- [A key's status could leave out an event that was acknowledged a moment before](key-status-and-a-fast-site.md)
- [A few matches that waited for a long replay showed nowhere](few-matches-in-a-long-replay.md)
- [A rule whose WHERE was changed during a cut alerted a held window](marks-of-another-where.md)
- [A site's accepted loss took another site's windows off the pending list](pending-in-a-reopened-lane.md)
- [Events that a coordinator had no room for held no window](events-without-room.md)
- [A site that answered a long lookup at once was named](long-lookup-named-its-site.md)
- [A rule said `live` while the matches of a long replay waited](late-replay-said-live.md)

**Crashes and hangs**
- [The keys that each shard spared outgrew a small budget](spared-keys-outgrew-a-budget.md)
- [Waiting keys and windows filled the coordinators' heaps](coordinators-uncounted-heap.md)
- [One key could end every coordinator](a-key-that-fails.md)
- [A sum of 3,000 quotients had no verdict](sums-of-quotients.md)
- [A second start of a running coordinator deleted its alert store](second-start-of-a-node.md)
- [Keys that were chosen to collide](colliding-keys.md)
- [Valid input exhausted a site's heap](memory-of-a-site.md)
- [A lost site's events exhausted the coordinators' heap](events-of-a-lost-site.md)
- [Short rules that compiled to hundreds of megabytes](rules-that-compile-large.md)
- [Kafka records that killed, blocked or stalled a site](kafka-backlogs.md)
- [A backlog in many Kafka topics killed a site's members](backlogs-of-many-topics.md)
- [Functions that cost far more than their price](price-of-functions.md)
- [A full disk during a flush ended a coordinator](full-disk-in-a-flush.md)
- [Rules that never went live stayed on disk for good](overtaken-puts.md)
- [One Kafka record could exhaust a heap](huge-kafka-record.md)
- [A backlog's open keys took more heap than was counted](open-keys-outgrew-the-heap.md)
- [A flood over many keys](flood-over-many-keys.md)
- [A flood of ever new source names had other tokens' senders refused](sources-of-other-tokens.md)
- [Keys that waited for a lagging rule filled a coordinator's memory](keys-that-wait-for-a-lagging-rule.md)
- [Compiling many of the largest rules holds up other alerts](compiling-many-large-rules.md)
- [A node with a detour to a removed node could not start](dialing-a-removed-node.md)
- [A command hung when its node fell silent in the middle of an answer](answer-that-stops-halfway.md)
- [An edited `beatMs` left a site down, even once it was put back](edited-beat.md)
- [A client that paged through the pending list kept a backlog in the heap](paging-starved-a-backlog.md)
- [A list's edits and expiries ended all members of a site](lists-filled-a-members-heap.md)
- [Repeats of a batch of bad rows ended a member](receipts-of-repeats-ended-a-member.md)
- [Late matches of four cards stopped their site](exhibits-hung-a-site.md)
- [Holding a node's count against its heap](counting-against-the-heap.md), and the heads of batches

**Security**
- [One message from a site's member changed all rules](forged-catalog.md)
- [One member could claim that its site had lost its log](forged-loss.md)
- [A site's malformed report stopped the coordinators, or silenced the site](unsound-reports.md)
- [One member of a site could move cluster time](false-time-from-a-member.md)
- [What a token that may only read could do](greedy-readers.md)
- [2,000 questions about keys a second](questions-about-keys.md)
- [Any token could shift another sender's events](shifted-by-another-token.md)
- [Data folders that every local user could read](private-data-folders.md)
- [Nothing limited the connections to the replication port](strangers-at-the-replication-port.md)
- [A site's member could fill the coordinators' memory](flood-from-a-member.md)
- [A site that reported on time, but answered nothing, held up all others](unanswered-requests.md)
- [One member could make its site look rolled back](false-rollback.md)
- [A replaced machine's certificate stayed valid](certificates-cannot-be-revoked.md)
- [A stolen member learned tokens that worked at every site](tokens-of-a-site.md)
- [Callers could choose the shard and the slot of their keys](chosen-shards.md)
- [Nothing limited forged datagrams](forged-datagrams.md)
- [A peer could cause any amount of decoding](costly-decoding.md)
- [A stranger could keep all peers from connecting](strangers-at-the-port-of-the-links.md)
- [What a stolen member can always do to its own site](what-a-lying-leader-can-do.md)

**Stalls**
- [One batch of wordy events kept the alert log electing leaders](votes-behind-entries.md)
- [A voter never caught up with a large store](fetching-a-snapshot.md)
- [Pushed keys filled a site's heap, and no leader finished its report](report-that-no-leader-finishes.md)
- [A leader with a small heap stalled a rule, although the other members had room](full-leader-stalls-a-rule.md)
- [Two backlogs at once stalled a coordinator with a small heap, or ended it](two-backlogs-stall-a-small-heap.md)
- [One dead Kafka broker stopped the source for all partitions](dead-kafka-broker.md)
- [One broken link stopped the alerts](broken-links.md)
- [A site's leader lost the wide area, and hid its site](site-leader-without-wide-area.md)
- [A site at 85% of its cache budget silenced rules, and was never heard again](site-without-room-for-rules.md)
- [A message that was too large was tried for ever](oversized-messages.md)
- [A site that was alive but made no progress held back all alerts](site-that-makes-no-progress.md)
- [Two locations did not outlive the lone voter](two-locations.md)
- [A second restart while another member is down](second-restart.md)
- [Nodes never learned the time over long lines](long-round-trips.md)
- [A deployment file that was unreadable for a moment was never read again](unreadable-deployment-file.md)
- [The replay of a long outage did not finish](replay-that-never-ends.md)
- [Owners that died before their loads ended got nowhere](short-lived-owners.md)
- [Known hits got no lookup for 80 s](lookups-in-debt.md)
- [A takeover named a site whose cut had ended](links-after-a-cut.md)
- [A key whose calls filled its site's line had no status](status-behind-a-full-line.md)
- [After a change of the authority, lost rules could not be taken back](new-authority.md)
- [Nor could tokens and their revocations](tokens-under-a-new-authority.md)
- [A grown file can lose the rows that it shares with an earlier file of its path](earlier-file-of-a-path.md)
- [Control characters in a key stalled a site](control-characters-in-a-key.md)
- [Short outages gave needless gaps in a long run](gaps-in-a-long-run.md)
- [Takeovers moved cluster time ahead](time-crept-ahead.md)
- [A site's members opened their lanes in different orders](order-of-lanes.md)
- [A returned site got a gap every five minutes while a rule lagged](debt-behind-a-lagging-rule.md)
- [A revision counted events as they were before a list's first filling](revision-after-a-first-filling.md)
- [Edits that moved a long rule to another lane](edits-that-change-a-lane.md)
- [Coordinators went on signing with a retired key](retired-key-goes-on-signing.md)
- [A put of the text that a rule had was undone by an older change](put-of-the-same-text-is-undone.md)
- [Revoking a user with many tokens took over 5 s](revoking-many-tokens.md)
- [A restore took a closed case's alerts out of it](case-across-two-pieces.md)
- [A restore put a refused version in force](restore-of-a-preparing-version.md)
- [A restore undid a later change that only a site knew of](restore-undoes-a-change-at-a-site.md)
- [Restoring a newer backup removed a list's reasons](restore-strips-reasons.md)
- [An alert during an upload was judged by the old list](alert-during-an-upload.md)
- [An upload undid a removal of an entry that only its file had](patch-during-an-upload.md)
- [A restore showed entries without their expiries](restore-in-two-steps.md)
- [Putting a site's copy back made every bar last](site-copy-without-expiries.md)
- [An alert said `removed` of a phone that was never listed](removed-by-nobody.md)
- [A list that had been emptied came back from a backup as never filled](emptied-list-came-back-unfilled.md)
- [A backup succeeded without a list that the log had lost](backup-without-a-lost-list.md)
- [A backup with a large table could not be restored at all](table-too-large-to-restore.md)
- [A restored alert lost the values that its rule had looked up](restored-alert-lost-its-lookups.md)
- [A list was dated minutes ahead](list-dated-ahead.md)
- [A retried upload lost changes that came before an expiry](retried-upload-and-an-expiry.md)
- [A deleted rule went on barring phones](deleted-rule-went-on-barring.md)
- [Four slips with lists and tables went unnoticed](slips-in-lists-and-tables.md)
- [A site that was removed long ago silenced rules with `SETTLE`](forgotten-removal.md)
- [Deleting a rule just after a restore got 404, and the rule came back](deletion-of-a-lost-rule.md)
- [A search of a wide stream's alerts was never answered](page-of-a-wide-stream.md)
- [An investigation gave an alerted absence another probability](probability-of-an-investigated-absence.md)
- [One large alert stopped the copy to Kafka](alert-too-large-for-kafka.md)
- [Revisions kept a lagging rule from ever catching up](revisions-starve-a-backlog.md)
- [One key with long values held up the alerts of all others](wide-key-fills-the-line.md)
- [A pause that came too late made a rule lag again](pause-that-came-too-late.md)
- [Coordinators that had started without a site activated no rule](no-activation-without-a-site.md)
- [`send` could not split a batch after one member had not answered](parts-after-a-time-out.md)
- [Two commands gave up on nodes that were only behind](commands-and-nodes-that-are-behind.md)
- [A hung disk at a coordinator without a vote stopped a shard, and nobody took over](hung-scratch-disk.md)
- [A busy leader gave its site away](busy-leader-hands-over.md)
- [On a site's full line, some answers never got their turn](turns-on-a-full-line.md)
- [One site's backlog filled its quota, and all verdicts waited](full-quota-stalls-all-keys.md)
- [Credits in place of dropped reports, and backpressure that did not hold](credits.md)
- [`insitu replace` under a clock that was over 30 days ahead locked the node out](certificate-from-the-future.md)
- [One batch of repeats held up its member for a second](sifting-in-steps.md)

**Late answers**
- [A site pushed all its events for half an hour after a short storm](pushing-outlasted-a-storm.md)
- [A rule's status told of the standby, and hid late alerts](standby-logged-its-lag.md)
- [Held matches came late after a takeover](held-matches-after-a-takeover.md)
- [Hits first, and a window for the pulls that can wait](hits-first.md)
- [The snapshot of one large site crawled](lone-snapshot-crawls.md)
- [A revision came 20 s late](pull-that-was-overwritten.md)
- [A match waited for the snapshots when an allowance rose](allowance-that-rises-during-a-load.md)
- [A giant key was sent more slowly than it could be](pace-of-a-giant-key.md)
- [A match in the first moment of a broken link came late](first-moment-of-a-cut.md)
- [The pulls of large keys held up a site's reports](pulls-of-large-keys.md)
- [Late turns of the shards made each other later](late-turns-grow.md)
- [Long rounds of the shards, in a storm with changes of rules](long-rounds-in-a-storm.md)

**Access**
- [A new site's tokens could not be revoked](added-sites-tokens.md)
- [With an intermediate authority, a loss of the log revived a revoked token](chained-certificates.md)
- [Two revocations at once left no administrator](crossing-revocations.md)
- [An expired HTTPS certificate replaced a good one](expired-https-certificate.md)
- [One expired token locked out all sign-ins](expired-token-locks-out-others.md)
- [A paused coordinator undid later changes of lists and tokens](held-up-change-of-a-list-or-token.md)
- [The repeat of a stream's put was refused](repeated-put-of-a-stream.md)
- [A renewal without an ID token ended a sign-in](renewal-without-an-id-token.md)
- [A revoked token worked for a moment after a start](revoked-token-after-a-start.md)
- [The filter of the logs missed e-mail addresses](mail-addresses-in-logs.md)

**Backups and restores**
- [A restored case kept the figures of alerts that it no longer had](figures-of-a-restored-case.md)
- [Searches took a moved alert for newer than it is](search-for-moved-alerts.md)
- [An entry that expired during an interrupted restore stayed for good](expiry-during-an-interrupted-restore.md)
- [A rollback after a restore changed nothing](rollback-after-a-restore.md)
- [A backup could lack its own audit record](backup-lacked-its-audit-record.md)
- [A restore closed an alert that nobody had seen](restore-closed-an-unseen-alert.md)
- [A comment made a restore drop a verdict](restore-dropped-a-verdict.md)
- [A restore gave a lasting list entry its old expiry](restore-gave-back-an-expiry.md)
- [A restore left out a shadow](restore-left-out-a-shadow.md)
- [A restore left a key two open cases](restore-left-two-open-cases.md)
- [A restore made retention delete the newest alerts](restore-made-retention-delete-new-alerts.md)
- [A restore put a revision before its alert](restore-put-a-revision-first.md)
- [A restore skipped a list that nobody had changed](restore-skips-an-unchanged-list.md)
- [An older verdict took the alert of a later one](restore-stripped-a-later-verdict.md)
- [A restored alert was never revised](restored-alert-was-never-revised.md)
- [A reload after a failed renewal ended a sign-in](reload-after-a-failed-renewal.md)
- [Saving a rule with CRLF left a false draft](console-false-draft.md)
- [An investigation gave false bounds under `SETTLE`](false-bounds-under-settle.md)
- [A restored alert's rise was wrong](restored-alerts-rise.md)
- [A second restore dropped alerts](second-restore-dropped-alerts.md)
- [A restore left out an alert within another's QUIET](restore-left-out-a-quieted-alert.md)
- [A restored rule counted as a user's](restored-rule-counted-as-changed.md)
- [Restored alerts had another version's severity](one-number-for-two-texts.md)
- [`restore --overwrite` lost to a change that only a site had](overwrite-lost-to-a-sites-change.md)
- [An upload kept what a restore or a recovery had brought back meanwhile](upload-kept-restored-entries.md)
- [A backup could hold a part of a list](backup-of-a-part-of-a-list.md)
- [A restore can miss a case's identity](identity-of-a-restored-case.md)
- [Entries came back from the sites as lasting](expiries-at-sites.md)
- [Emptying a list after a loss was undone](emptying-a-lost-list.md)
- [Two restores at once lost alerts](two-restores-at-once.md)
- [A restore undid edits of a list](restore-undid-list-edits.md)
- [A restore gave a case's id to another key](restore-reused-a-case-id.md)
- [A reopened case swallowed a verdict](reopened-case-swallowed-a-verdict.md)
- [A list that came back from the sites lost a lasting entry](recovered-entry-got-its-old-expiry.md)
- [A repeated deletion named an earlier one](repeated-deletion-named-an-earlier-one.md)
- [Two forced members each founded a log](two-forced-founders.md)

**Connectors**
- [A second late schema lost its records to dead letters](second-late-schema.md)
- [Valid Avro and Protobuf records were dead letters](valid-records-were-dead-letters.md)
- [Protobuf values were changed or made missing in silence](protobuf-values-changed.md)
- [A record whose time was nested, or over a week old, was dated now](time-in-a-nested-field.md)
- [A broker that spoke TLS ended the nodes that did not](broker-with-tls-ended-nodes.md)
- [A short fault of the temporary folder stopped a source for good](codec-that-failed-once.md)
- [Connectors created the topics that they lacked](connectors-created-topics.md)
- [The copy of alerts stopped for good without its position](copy-without-its-position.md)
- [A leader without connectors stopped them under a green status](leader-without-connectors.md)
- [A mirror was saved twice, and a restored Kafka stopped its source](mirrors-and-restored-kafka.md)
- [A cut-off site dropped a new column of Kafka's records](new-column-at-a-cut-off-site.md)
- [A mirror was saved twice if its producer's clock was fast, or it was filled late](mirror-of-a-fast-producer.md)
- [A receiver that answers repeats with 409 stalled its webhook](webhook-that-refuses-repeats.md)
- [A new partition that was out of reach showed no lag](new-partition-out-of-reach.md)
- [A connector never asked for its OAuth token](oauth-never-asked.md)
- [Records that began with `schema` or `payload` were dead letters](record-that-begins-like-an-envelope.md)
- [A return from a standby Kafka saved all records again](return-to-the-first-kafka.md)
- [Kafka deleted unread records, and nobody was told](unread-records-deleted-in-silence.md)
- [Odd but successful answers held up a webhook](webhook-and-odd-answers.md)
- [A webhook's progress and losses were told wrongly](webhook-progress-and-losses.md)
- [Refused records held up a webhook, and a rate limit stopped it](refusals-and-rate-limits.md)
- [What a webhook took for a repeat, and for delivered](what-a-webhook-takes-for-delivered.md)
- [After a loss of the log, a webhook went back to its old address in silence](older-webhook-after-a-loss.md)
- [A checkpoint that fitted into no entry stopped its site for good](checkpoint-that-fits-no-entry.md)
- [A slip in the quotes put a Kafka password into the log](kafka-password-in-the-log.md)
- [A put restarted all of a site's sources](a-put-restarted-all-sources.md)
- [A member that had missed a put ran no source during a cut](member-that-missed-a-put.md)
- [A schema in another context of the registry made dead letters](schemas-in-another-context.md)

**Detection, storage and answers**
- [An alerted absence was called `pending`](alerted-absence-called-pending.md)
- [Two alerts that only waiting could change](alerts-that-cannot-wait.md)
- [Investigations and backtests forgot a removed site](answers-without-a-removed-site.md)
- [A restarted member dropped an archive that the others kept](archive-dropped-by-one-member.md)
- [A restarted member announced the loss of events that never existed](restarted-member-imagines-a-loss.md)
- [A member that fell behind the trimmed log crashed while it caught up](archive-ahead-of-a-running-member.md)
- [An archived event counted twice](archived-event-counted-twice.md)
- [An argument lost its at sign](argument-with-an-at-sign.md)
- [A backtest of a wide stream killed coordinators](backtest-of-a-wide-stream.md)
- [A backtest rounded a long decimal](backtest-rounded-a-decimal.md)
- [The shadows' log was read from the alert log's first offset](shadow-log-began-at-the-wrong-offset.md)
- [`insitu events` left out the rules on one stream](investigation-hid-rules-beside-a-join.md)
- [A key was `clear` although a site had lost events of its window](key-was-clear-after-a-loss.md)
- [The console took the empty key for all keys](console-took-the-empty-key-for-all.md)
- [One failure of the provider ended a sign-in](provider-failure-ended-a-sign-in.md)
- [A coordinator that is only busy loses its role](busy-coordinator-loses-its-role.md)
- [A node that was only busy lost its roles](busy-coordinator-loses-its-role.md)
- [Ceilings from a rule that had ended](ceilings-from-an-ended-rule.md)
- [A checkpoint of the alert store lacked its latest writes](checkpoint-lacks-latest-writes.md)
- [A site that took closed beats back](closed-beat-taken-back.md)
- [A new column changed a saved rule](column-named-null.md)
- [A deaf gateway named its only site](deaf-gateway-names-its-site.md)
- [A decimal key was refused under its column's name](decimal-key-had-another-name.md)
- [The empty key could not be investigated](empty-key-was-refused.md)
- [Equal events counted twice](events-known-by-their-numbers.md)
- [An export to a full disk exited with 0](export-to-a-full-disk.md)
- [A list's first entry discarded a month of events](first-filling-discards-an-archive.md)
- [An edit that dropped a list, or added `FROM NOW`, forgot a rule's history](edit-that-drops-a-list.md)
- [A cut-off site used a list's entry after it had expired](expired-entry-at-a-cut-off-site.md)
- [Two cuts with a short return between them gave a needless gap](short-returns-added-up.md)
- [A debt passed from cut to cut, until it gave a gap](debt-passed-from-cut-to-cut.md)
- [Alerts named a site that had come back during an outage](site-that-returned-unnoticed.md)
- [An event with a long text held windows that it had no part in](naming-the-rules-that-reject.md)
- [An alert referred to blocks that were lost with its owner](references-to-lost-blocks.md)
- [A deleted rule came back in one order of two catalogs](forgotten-deletions.md)
- [Known losses and wrong answers that stay open](what-stays-open-in-0.10.0.md)
- [After a long SETTLE, a cut of minutes turned a match into a gap](long-settle-and-a-short-cut.md)
- [A member that had been frozen saved events at wrong times](frozen-member-misdated-a-batch.md)
- [Open bugs in which a match expires before it can be judged](matches-that-expire.md)
- [A cut-off site skipped a list's first version](site-skipped-a-first-version.md)
- [Edits of long rules that were refused, or counted anew](edits-of-long-rules.md)
- [Events from before `FROM NOW` held that rule's matches](held-by-uncounted-events.md)
- [A later hit was alerted while an earlier version lagged](later-hit-across-a-lagging-version.md)
- [A shadow's alert was never revised](shadows-alert-was-never-revised.md)
- [A rule of hours lost its events to its neighbour](first-filling-beside-a-longer-rule.md)
- [Harmless edits made a `FROM NOW` rule count anew](from-now-counts-anew.md)
- [A takeover during a long lag logged a needless gap](gap-after-a-forgotten-open-beat.md)
- [A lag that had just begun logged a needless gap](gap-for-a-fresh-lag.md)
- [A gap that began decades ago](gap-from-decades-ago.md)
- [A page of the pending list had a hole](hole-in-a-pending-page.md)
- [A new owner's search for due windows was a beat short](inherited-windows-a-beat-short.md)
- [An old alert was called `clear`](investigation-of-an-expired-window.md)
- [A key's filter gave another key's alerts](key-filter-gave-another-key.md)
- [An alert left a site out for an earlier absence](left-out-for-an-earlier-absence.md)
- [A costly key's alerts were lost with the log's leader](lost-proposal-of-a-costly-key.md)
- [An investigation invented a match](match-from-another-archive.md)
- [A site left missing values out of its events](missing-value-was-left-out.md)
- [One batch of short texts killed a site](batch-of-short-texts.md)
- [Nested CASE hung the parser](nested-case.md)
- [A member trimmed a new log where it had trimmed the old one](new-log-trimmed-at-an-old-index.md)
- [A token with a null claim got no answer, or was accepted](null-claims.md)
- [A new column appeared in old alerts](old-alerts-gain-a-column.md)
- [A list that came back from the sites lost the expiries from before an upgrade](recovery-drops-old-expiries.md)
- [A returning site made a `FROM NOW` rule count anew](recovery-makes-a-rule-count-anew.md)
- [Batches with a revoked token raised no alarm](refused-batches-without-an-alarm.md)
- [A renewed HTTPS certificate was never taken up](renewal-with-a-traditional-key.md)
- [`replace` locked out the new machine, and left the old one in](replace-after-a-recent-renewal.md)
- [A rollback in place that no other node had seen went unnoticed](rollback-in-place.md)
- [A reboot of the coordinators reported a loss](reboots-and-witnesses.md)
- [A start from snapshots passed for a reboot](first-notes-showed-nothing.md)
- [An old rule lost its own pace](an-old-rule-lost-its-pace.md)
- [One unheard site misled the choice of filters](one-unheard-site-misled-the-filters.md)
- [Nearly all rules lag during a cold load](rules-held-during-a-cold-load.md)
- [One flipped bit in an archive lost matches, or took a site down](rotten-archive.md)
- [A `FROM NOW` rule that was put again on emptied coordinators counted anew](rule-put-again-after-a-loss-counts-anew.md)
- [A long rule that named a removed site could not be changed](rule-that-names-a-removed-site.md)
- [False alerts under `SETTLE` after a loss or a removal](settle-with-lost-events.md)
- [A settling match of an ended rule got no alert and no gap](settling-match-of-an-ended-rule.md)
- [The shadows' log used its offsets again after a loss](shadow-offsets-after-a-loss.md)
- [A revision was made from a stale background result](stale-background-finding.md)
- [A busy key's totals lacked late events](stale-totals-of-a-busy-key.md)
- [A stream could be too wide for the alert log](stream-too-wide-for-the-log.md)
- [Python 3.13 refused every node](strict-tls-clients.md)
- [Two backtests of a large sum killed a coordinator](tables-of-clients-evaluations.md)
- [A standby held memory and disk that it did not need](standby-held-memory-and-disk.md)
- [A body of nested JSON killed a coordinator](nested-json-killed-a-coordinator.md)
- [A page of the audit trail killed two coordinators](audit-page-killed-coordinators.md)
- [A test of deadlines failed by chance](tests-failed-by-chance.md)
- [A test of allocations failed on some machines](fuzzer-shared-a-jvm.md)
- [Two commands at once ended a sign-in](two-commands-renew-at-once.md)
- [An unused offset gave another key's alert](unused-offset-gave-another-alert.md)
- [A user in 180 groups could not sign in](user-in-many-groups.md)

**Lists and other changes**
- [Listing a key from its case replaced the entry's reason](listing-replaced-a-reason.md)
- [A retried upload replaced an edit of the same half second](upload-over-a-close-edit.md)
- [The audit trail showed changes that the log had ignored](audit-of-an-ignored-change.md)
- [A rule that was put after a loss raised the feature level](change-after-a-loss-raises-the-level.md)
- [Emptied coordinators confirmed changes before they knew of their loss](changes-before-any-site-has-answered.md)
- [An old expiry removed an entry of a new file](expiry-during-an-upload.md)
- [`lists put` from a pipe emptied the list](list-from-a-pipe.md)
- [A line with a comment or a second column loaded, and never matched](list-lines-with-comments.md)
- [A list that the coordinators had lost never came back](lost-list-never-returns.md)
- [A site was named while it received a list](probes-behind-a-list.md)
- [A repeat put a case's key back on a list](repeated-add-to-list.md)
- [A second change set broke up the first](second-change-set.md)
- [A site gave a list's old entries as its new version](site-mixed-a-lists-versions.md)
- [A long upload overwrote the changes that were confirmed meanwhile](upload-over-later-changes.md)
- [A site without its list called barred numbers free, and held up the others](site-without-its-list.md)
- [The first bar made rules read all their events again](first-bar-reopened-lanes.md)
- [A transfer changed the expiries of the version in use](expiries-of-a-transfer.md)

**The console**
- [The console showed old or partial facts in seven places](console-behind-the-cluster.md)
- [Signing out left the sign-in at the coordinator before](sign-in-left-behind.md)
- [An old offer unbarred a fraud, and a case did not show its key's bar](offer-that-unbarred-a-fraud.md)
- [Sending a comment lost another tab's draft](comment-draft-of-another-tab.md)
- [Closing several cases went over a colleague's unseen note](bulk-close-over-a-note.md)
- [Typing a note closed cases with wrong verdicts](note-closed-cases.md)
- [A verdict covered a revision that nobody had seen](verdict-on-an-unseen-revision.md)
- [A rule's cost was far too low after a small edit](cost-after-an-edit.md)
- [Two quick reloads, or a copy of a tab, ended a sign-in](reload-ended-a-sign-in.md)
- [The console showed "≥ 100%" for an alert of 70%](absence-shown-as-certain.md)
- [Readers of an old alert delayed the readers of new ones](old-alert-delayed-new-ones.md)
- [A match under LOWER had no alerts](console-computed-key.md)
- [A dimmed row acted on another list](console-dimmed-row.md)
- [Adding an entry again dropped its reason](console-entry-added-again.md)
- [One draft erased another](console-erased-draft.md)
- [An investigation looked under the wrong column](console-first-key-only.md)
- [One key's window was used for the next](console-inherited-window.md)
- [A lost answer doubled a comment](console-lost-answer.md)
- [A change's outcome was lost when its user moved on](console-lost-outcome.md)
- [Old state passed for the present](console-old-state.md)
- [A pasted key was called clear](console-pasted-key.md)
- [A promotion replaced a colleague's rule](console-polled-tag.md)
- [A search disagreed with its form](console-search-form.md)
- [Slips of the hand lost work](console-slips.md)
- [A link with a token did nothing in an open tab](console-token-in-open-tab.md)
- [A verdict covered an alert that nobody saw](console-unseen-alert.md)

**Users' files**
- [A long row that was written in parts was set aside](long-row-written-in-parts.md)
- [A sender never got past a batch that took over 8 s to upload](batch-too-large-for-its-line.md)
- [Warnings stopped after 10,000 texts, and after the first header](warnings-that-stopped.md)
- [Half of a surrogate pair was saved as a question mark](half-a-surrogate-pair.md)
- [The first row decided whether the others were repeats](first-row-decided-ids.md)
- [A file without a header was split at its decimal commas](two-separators-fit.md)
- [Mending the first row of a file without times saved it again](mended-first-row.md)
- [A rotation while the site was away doubled rows without times](rotation-during-a-wait.md)
- [A copy of a followed file was saved again](copy-of-a-followed-file.md)
- [An export with a new title was saved again](export-with-a-new-title.md)
- [A file that was sent again had its rows doubled](file-sent-again.md)
- [Old rows that lay thinly among new ones were sent again](old-rows-among-many-new-ones.md)
- [Short pieces of a long file were saved again](pieces-of-a-sent-file.md)
- [A file's third version doubled the rows of its first or second](third-version-of-a-file.md)
- [Two pipes lost the rows of a flood that they shared](pipes-that-share-a-flood.md)
- [A file that ends within a character had no end](file-that-ends-within-a-character.md)
- [A file of several sites was doubled under a new name](file-of-several-sites.md)
- [A file that was sent to a second stream was not saved](file-sent-to-a-second-stream.md)
- [A half-written last row was saved twice after a rotation](cut-row-after-a-rotation.md)
- [Rows without times were dropped from a later file](equal-rows-without-times.md)
- [A link to a followed file doubled its last rows](link-to-a-followed-file.md)
- [A followed file that was also sent by hand was doubled](followed-file-sent-by-hand.md)
- [A killed sender's last batch came late, and was doubled](held-up-batch-of-a-killed-sender.md)
- [A follower saved a series of exports again](series-of-followed-exports.md)
- [A short file without times was taken for another](short-file-taken-for-another.md)
- [A follower did not name the end of a file that was sent by hand](unnamed-last-line.md)
- [`send` dropped files that differed only in a left-out column](files-that-differ-in-a-left-out-column.md)
- [Gzip files of several members lost or cut rows](gzip-members.md)
- [A zone's name was misread](names-of-zones.md)
- [A cut-off site refused all JSON lines after a new column](new-column-and-a-cut-off-sender.md)
- [A followed file lost the values of a new column](new-column-in-a-followed-file.md)
- [A file's new column was lost at a cut-off site](new-column-of-a-file-during-a-cut.md)
- [One file's name stopped the sender](odd-file-names.md)
- [Pipes were read twice](pipes-that-were-read-twice.md)
- [The hour after the clocks went back was set aside](repeated-hour-in-a-followed-file.md)
- [Saved rows were also set aside as too old](saved-and-set-aside.md)
- [A second header swapped columns](second-header.md)
- [A whole number with an exponent was refused](whole-numbers-with-an-exponent.md)
- [Zero bytes held up a followed file](zeros-in-a-followed-file.md)

**Still wholly open**
- [Open bugs in which two histories look alike](losses-that-look-like-restarts.md)
- [An alert counted on one that the log refused](refused-forerunner.md)
- [Two gaps where nothing had expired](gaps-for-nothing.md)
- [A key is alerted again within QUIET after a restore, while a site is cut off](quiet-after-a-restore.md)
- [Alerts that are right, but late](late-alerts.md)
- [An edit before a takeover makes matches late](edits-before-a-takeover.md)
- [A campaign of new seeds, and what it found](new-seeds.md)
- [The kinds of lateness that the ordeal still finds](lateness-in-the-ordeal.md), and [windows that were held without need](needless-holds.md)

**The checks**
- [The list of promises](list-of-promises.md), and [how each has fared](promises.md)
- [The independent check of 0.8.0](check-of-0.8.0.md)
- [Checks that excused more than the promises do](strict-checks.md)
- [The ordeal missed bugs at the limits of a report](auditing-the-invariant.md)
- [The ordeal found none of the testers' wrong alerts](ordeal-mixes-features.md)
- [What the fixes since 6c9dd5b cost in bytes](cost-of-the-fixes.md)
- [The checker let a slow site be named for an old rule](checker-excused-a-slow-site.md)
- [The checker numbered a rule's version differently](checker-replayed-other-entries.md)
- The collapse at full size: [what a statement costs](cost-of-a-statement.md), [loading at the speed of the lines](loading-at-the-speed-of-the-lines.md), [pacing a load](pacing-a-load.md), [rationed lookups](rationed-lookups.md), [a forecast of lookups that failed](forecast-of-lookups.md), [live keys during a load](live-keys-during-a-load.md), [a key's newest windows](newest-windows-first.md), and [a slow coordinator that made more work for itself](slow-coordinator-makes-more-work.md).
