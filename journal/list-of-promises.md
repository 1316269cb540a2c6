# The list of promises

Models that wrote none of the code drew these from the documents. The list may grow, but no promise is weakened or removed.
[The known issues](../docs/known-issues.md) say where one is broken today, and [the checks](promises.md) how each has fared.

The sources are the brief, which is the customer's statement of the task; the contract, which says what users may rely on; the README; and
the pages of [docs](../docs), by name. "Contract 3.2" is the second promise of the contract's section 3. The six promises of that section are
those of [the README](../README.md#what-it-promises).

## Saved data

| no. | promise | source |
| --- | --- | --- |
| P1 | A batch is acknowledged only once fsynced on two machines of its site, and every member serves it unchanged afterwards, through kills, pauses, and one old or empty disk at a time. | the brief, contract 3.1, faults |
| P2 | A batch is saved whole or not at all, and nothing is served that was not sent. A bad one gets 400 with line and reason; a 400 or 429 saves nothing. | contract 5, http-api |
| P3 | A repeat of an `Idempotency-Key`, at any member within the hour, saves nothing and gets the first answer; with another body it gets 422. | contract 5, http-api |
| P4 | A site numbers its events from 0 without gaps, and never uses a `seq` twice. | contract 1 |
| P5 | A read at any member shows all that was acknowledged before it, and a page is empty only at the end. | contract 5, http-api |
| P6 | Acknowledgements take at most 250 ms at p99 while nothing fails. | contract 3.1 |
| P7 | A site goes on saving while it is cut off, one member is down, or the coordinators are. | contract 3.1, faults |
| P8 | Only an explicit command lets a site go on without a disk that may hold its only copy; a `gap` follows and no `seq` recurs. | contract 3.1, operations |
| P9 | Probabilities are kept as the doubles sent, an empty cell is a missing value, and an event keeps the columns it was saved under. | contract 1 |

## Alerts

| no. | promise | source |
| --- | --- | --- |
| P10 | Every match among saved events is alerted, whatever the order of arrival or the faults, if it ended within the hour. | the brief, contract 3.2 |
| P11 | That happens within 2 s of the acknowledgement that completed it if its sites are reachable; a failed member, a failed coordinator or another site's cut is no excuse. | the brief, contract 3.2 |
| P12 | Otherwise it happens when they return, within 5 s after a cut of under a minute. | the brief, contract 3.2 |
| P13 | A `gap` stands only for what is over an hour old or truly lost, and names its site and interval; nothing is lost without one. | contract 3.2, contract 3.6 |
| P14 | An alert is a hit, and its probability is within 1e-9 of the reference's on all events saved by `as_of` at the sites not in `unheard`. | the brief, contract 3.3 |
| P15 | `unheard` names only sites whose own reports are missing, never because a coordinator is slow or has failed. | contract 3.3 |
| P16 | If an unheard site returns with events in the window, a `revision` with the alert's `id` gives the full probability. | contract 3, README |
| P17 | Each match is alerted exactly once, through any failover; under `QUIET` no two alerts of a key are closer than that, across versions too. | the brief, contract 2, contract 3.4 |
| P18 | The earliest known hit that is not pending is the one alerted, so events in time order give exactly the reference's alerts, under every plan. | contract 2, contract 6 |
| P19 | Every coordinator serves the same records at the same offsets, and an offset never changes. | contract 3.4, contract 5 |
| P20 | After an older alert log is restored, a resuming reader gets every later alert, a `gap` or an error, and an alert raised again keeps its `id`. | contract 3.4 |
| P21 | An alert's `events` are real events of its window, and show each step of a pattern. | contract 5, http-api |
| P22 | Messages between sites track plausible matches and not the event rate, in storms and with a hot key too. | the brief, README |

## Pending and status

| no. | promise | source |
| --- | --- | --- |
| P23 | Within 2 s of a site becoming unreachable, each rule that covers it is `pending` and names it; `pending` outranks other statuses. | the brief, contract 2, contract 3.5 |
| P24 | No key of such a rule is called `clear` meanwhile. | contract 3.5, README |
| P25 | A window known to hold an event of an unreachable site gets no verdict until it returns. | the brief, contract 3.5 |
| P26 | If it may be a hit, `/v1/pending` lists it, with the probability known so far. | contract 3.5 |
| P27 | A rule with `WAIT FOR ALL SITES` raises no alert without every site, and holds such matches as pending. | contract 3, README |
| P28 | A key's status is right: `match` with the exact probability if its last window is a hit, `clear` only if it is not. | contract 5, http-api |
| P29 | Rules name only unreachable sites, and are `live` with nothing pending once all are back. | contract 3.3, contract 5 |

## Isolation

| no. | promise | source |
| --- | --- | --- |
| P30 | No key, rule or client delays another's alerts beyond P11. | contract 3.6 |
| P31 | No key, rule, client or survivable fault stops or hangs a node; a restarted node becomes ready by itself. | contract 3.6, faults |
| P32 | Work that can't be done in time is refused before the acknowledgement (429, 422), or delays only its key, shown as `evaluating`, or its rule, shown as `lagging`. A source is refused only for its own rate. | contract 3.6, http-api |
| P33 | No rule of `examples/rules.sql` lags under the brief's load, storms or faults. | contract 3.6 |
| P34 | A slow, idle or greedy HTTP client loses only its own share of connections and memory. | http-api |

## Clocks

| no. | promise | source |
| --- | --- | --- |
| P35 | No wall clock is trusted: `saved_at` and `as_of` are in one cluster time, which survives restarts. | the brief, contract 4 |
| P36 | With `Source` and `Sent-At`, `time + shift` is within 250 ms of cluster time, except for 5 s after a source appears or steps; without them `shift` is 0. | the brief, contract 4 |
| P37 | Events are taken in any order up to an hour late; older ones, or ones over a minute ahead, are refused. | contract 4 |

## Rules and streams

| no. | promise | source |
| --- | --- | --- |
| P38 | A rule means what section 2 of the contract and rules.md say, in every possible world; one that can't be evaluated exactly in bounded time is refused with the reason when created. | contract 2, rules |
| P39 | A new or replaced rule prepares for at most 60 s, waits for no unreachable site, and is then `live` or `refused`; `live_from` is never in the future, and 0 for the first rules. | contract 2, rules |
| P40 | Each window is answered by the version in force at its end, with all its events; the old version stays in force until then, so no promise lapses. | contract 2, rules |
| P41 | An acknowledged put or delete is not lost; a deleted rule still answers for earlier windows, and for no later one. | contract 5, http-api |
| P42 | A deleted or replaced rule costs no more than its late events need, and counts against every limit. | contract 2, http-api |
| P43 | A stream can be created or gain a `NULL` or `DEFAULT` column while the cluster runs; any other change gets 409. | contract 1, contract 5 |

## Readers and connectors

| no. | promise | source |
| --- | --- | --- |
| P44 | `/v1/alerts` pages, waits, filters and streams as documented; 410 is only for retained-out offsets, and 416 only beyond the true end. | contract 5, http-api |
| P45 | Errors are RFC 9457 documents; a node that can't serve answers 503 or 429 with `Retry-After`; an unknown parameter is an error. | contract 5 |
| P46 | Each Kafka record is saved once through any failover, or goes to the dead letters with its reason. | kafka |
| P47 | A `read_committed` consumer sees each log record exactly once; the webhook gets each at least once, in order; a failing connector holds up nothing else. | kafka |
| P48 | Records are kept for 90 days or 10 GB; retention never causes a second alert, and a reader that it overtakes is told. | operations |

## Operations

| no. | promise | source |
| --- | --- | --- |
| P49 | A whole site, all coordinators or everything may be killed at once, and starts again from its logs, with no gap. | faults, operations |
| P50 | A node with an old or empty disk neither votes nor answers until it has caught up, and needs no operator. | faults |
| P51 | A full, hung or rotten disk takes out only its member, which rejoins or stops rather than answer wrongly. | faults |
| P52 | Rolling restarts and upgrades, replacing a machine, and adding or removing a coordinator or a site break no promise. | operations |
| P53 | Coordinators that all lost their disks recover without a command: rules come back from the sites, and the last hour's matches are alerted again. | operations |
| P54 | `/ready`, `status`, `/metrics` and the logs tell the truth about readiness, lag and what is awaited. | contract 5, operations |

## Security

| no. | promise | source |
| --- | --- | --- |
| P55 | Every call but `/ready` and the console's files needs a token (401) of the right role (403), judged before its body is kept. | contract 5, security |
| P56 | Deployed nodes serve only HTTPS, and their files hold only digests of tokens. | security |
| P57 | Links and logs use mutual TLS; no stranger or site can speak as another, and forged or replayed datagrams can't make an alert wrong. | security |
| P58 | No log line or metric holds a key or a token. | security |
| P59 | The console can't be made to run what an event holds, and sends its token only as a header. | console |

## Set-up

| no. | promise | source |
| --- | --- | --- |
| P60 | The system is written in Java; `./insitu demo` and `mvn verify` need only Java 17 and Maven, and `./insitu` builds on first use. | the brief, contract 6, README |
| P61 | `reference` and `simulate` give the centralized answer, and an honest report of bytes. | contract 6 |
| P62 | `cluster up`, `start`, `cut`, `heal` and `down` do as section 6 of the contract says; `data` holds all that a node writes and nothing that it needs to start. | contract 6 |
| P63 | `send`, `rules`, `explain`, `alerts`, `deploy`, their exit codes and the first-rule walk-through work as written; a mistake in a file is reported with line and hint. | command-line, first-rule |
| P64 | It serves 400 sites at 2 million events a second, within the sizes of sizing.md. | the brief, sizing |

## Added on a second reading of the same documents

| no. | promise | source |
| --- | --- | --- |
| P97 | A batch without `time` gets the time of its arrival. With `?site=`, a node of any other site refuses it. An event that a rule would sum as a negative amount is refused. | contract 2, contract 5, http-api, rules |
| P98 | A request beyond a documented limit is refused before it is acknowledged, with the reason. A rule for which there is no room gets 422 that names the limit, the version in force stays, and a rule can always be deleted. | http-api |
| P99 | Events stay at their site and expire, and its log is trimmed, so that memory and disk level off under a steady load. | the brief, architecture, sizing |
| P100 | A site that is cut off goes on saving with the columns that it knows, and gets every change of a stream or rule when it returns. A rule that reads a new column finds its `DEFAULT`, or a missing value, in older events. | rules, command-line |
| P101 | Putting the stream or rule that is in force changes nothing, but to cancel a preparation or clear a refusal. A later put takes the place of one that is preparing. A version that is refused, deleted or overtaken before it is live has answered for no window, and its number is not used again. | http-api, rules |
| P102 | A lagging rule's alerts are as exact as any, its keys are `pending` with the reason `evaluating`, and it is `live` again once it has caught up. A version is refused only if it could never catch up. | rules |
| P103 | A rules file only founds a cluster, which starts once a majority of the voters have the same one. Editing it later changes nothing, and a node whose file disagrees says so. | operations |
| P104 | A node refuses to start on a data folder of another format, and changes nothing in it. Nodes that share no link format refuse each other, and say so. | operations |
| P105 | Everything works without UDP, and lost datagrams are sent again over TCP. | operations, faults |
| P106 | A node whose core thread hangs fails `/ready` after 2 s, others take its roles, and it exits after 5 minutes. A node that is only busy keeps its roles. | faults |
| P107 | Tokens and certificates can be changed by a rolling restart, without an outage. The certificates of a removed site or coordinator are refused, and its name is never given out again. A node whose certificate is expired or wrong says so. | security, operations, faults |
| P108 | A stolen member of a site can invent or hide only that site's events, and a stolen machine's files open no other. | security |
| P109 | The console, `/v1/overview`, `/v1/costs` and `/v1/explain` show what is documented, the rise of an alert's probability is a lower bound, and explaining changes nothing. The OpenAPI file has every call and field. | console, http-api |
| P78 | `bench`, `ordeal`, `recovery` and `field` check what is documented, and fail if a promise is broken. The number of threads changes only how long a simulation takes. | lab, field-test |
| P79 | The release archive needs only bash and a Java 17 runtime, and runs under its systemd unit. A node exits with 2 for a mistake in its files, and with 1 for any other failure. | operations |

## Added for the features of 0.2.0 and 0.3.0

These are from the documents at b7ddacb. Streams that change on a running cluster are P43 and P100.

| no. | promise | source |
| --- | --- | --- |
| P80 | A confirmed change of a list is not lost, and an upload replaces all entries or none. A reachable site uses the change within 2 s, line permitting, and any other when it returns. | lists |
| P81 | An event is tested against the version of a list that its site had when saving it, and the site tells from which `seq` each version holds. The first filling also stands for earlier events. | rules, lists |
| P82 | A pattern over several streams keeps P10 to P21, and its evidence names each event's stream. | rules |
| P83 | A window of hours or days keeps P10 to P21 after its events have left the site's log, also if members lose their disks. A new such rule is refused, or counts from the instant that it states. | rules |
| P84 | Under `SETTLE`, a window is judged once, on just the events saved by the first beat after it falls due, and with no site left out. Its alert comes within 2 s of that, and never before. | rules |
| P85 | An alert's count of events, totals and steps are right, unless it says that they are incomplete. | investigating |
| P86 | A search gives just the records that fit its filters, newest first and each once, at any coordinator. Counts agree with the log. An export keeps texts as texts. | investigating |
| P87 | An investigation gives each of the key's events that was acknowledged before the call, once, except at the sites in `unheard` and before `kept_from`. | investigating |
| P88 | A backtest changes nothing. If it says `exact`, its alerts are the reference's for its span, and otherwise it says what it lacks. | trying-rules |
| P89 | A shadow is judged like any rule, but its alerts reach only its own log. After a promotion, each window is judged by one of the two. The history has every version that was in force. | trying-rules |
| P90 | Each alert counts in one case, and a key has one open case. A confirmed change stays, and its repeat has no effect. Of changes that race with one `If-Match`, one wins. | cases |
| P91 | Each row of a followed folder is saved once or set aside once, through rotation, a kill of the sender and a failover. Sending a file with times again saves only what is missing. | files |
| P92 | Every reachable node accepts a new token, and refuses a revoked one, within 5 s. No old or empty disk undoes a revocation. | security |
| P93 | Each change of a rule, list, stream, token or case, and each investigation, has a lasting record in the audit trail, under its caller's name. | security |
| P94 | A backup can be taken through a failover, and holds every change that was confirmed before it began. A damaged one is refused. | backups |
| P95 | A restore adds what is missing and removes nothing. It uses no offset twice, and gives no match a second alert. | backups |
| P96 | Old and new builds work together, and a node can go back, until the level is raised. `upgrade` refuses while a node is old or silent. Every later build opens the stored data whole. | operations |

## Faults and access

| no. | promise |
| --- | --- |
| P65 | A change of a rule that carries `Asked-At` never undoes one that was asked for later. |
| P66 | Only its own site takes a site's token. Each token's senders have clocks of their own. |
| P67 | After `replace`, the former machine's certificates are refused. |
| P68 | No choice of keys steers them to a shard. Catalogs carry signatures, decoding has limits, and only its owner can read a data folder. |
| P69 | A serving node finds and mends rotten data. |
| P70 | If one of a node's links breaks, others have its work after about 2 s. |
| P71 | Disks that are rolled back in place are found out, as long as a witness survives. |
| P72 | A site's removal is logged as a `gap`, and each alert that lacks the site names it. |
| P73 | All spellings of one key give one answer. |
| P74 | A window can't be lengthened over events that have expired. |
| P75 | Even a key that does not fit the heap is judged exactly. |
| P76 | If a webhook never takes a record, that is set aside, and a metric counts it. |
| P77 | A source reads a topic that was made anew. The copy to Kafka shortens alerts of over 1 MB. |

## Lists

| no. | promise |
| --- | --- |
| P110 | `IN LIST` needs the very text, and `STARTS WITH LIST` an entry that is a prefix or all of it. A missing value fails both, with or without `NOT`. |
| P111 | A change gives the list a new version, and leaves the rules' versions alone. `lacking` names the sites that don't have it yet. |
| P112 | A list stays unchanged if its file has a line that can't match, whose number is told, or an empty entry. An empty file needs `--empty`. |
| P113 | The output of `lists show --entries` can be put again without change. An entry goes when it expires. |
| P114 | Lists outlast a site's cut, and its restart without coordinators. A failover at either end does not end a transfer. |
| P115 | The limits are 100 lists, 20 million entries, 255 bytes an entry, 500 characters a reason, and 4 uploads at one coordinator, beyond which comes 429. Uploads delay no alert. |
| P116 | If an older log is restored, sites hold on to their newer list and show in `holding_lost_changes`. Until it is put again, edits get 409. |

## The language

| no. | promise |
| --- | --- |
| P117 | Sums, products and decimals are exact, and nothing is rounded to fit. A test is not true of a missing value, or after a division by zero. |
| P118 | A key has up to four parts, as a JSON array, and is `[]` without `PARTITION BY`. An event that lacks a part does not count. |
| P119 | Alerts equal the reference's under `FILTER`, `MIN`, `MAX`, computed aggregates, repeated steps, `PERMUTE` and steps that compare. |
| P120 | A negative amount is saved. A `SUM` counts it under `SETTLE`, and otherwise takes it as 0. |
| P121 | If a late event could undo a rule's match, the rule needs `SETTLE`, of up to an hour. |
| P122 | A rule with `SETTLE` waits for all sites and withdraws no alert. What is saved after `as_of` counts only for later windows. |
| P123 | Equal times don't count as between under `NOT` and `STRICT`. A final `NOT` makes a window from each instant of the first step, up to but without its `WITHIN`. |
| P124 | Checking or putting a rule warns if it has no filter. |
| P125 | A pattern may join eight streams, if each has its key. `HAVING` reads only one. |
| P126 | Any rule within the stated limits is taken. A refusal has a line, a column, a reason and a hint. |

## Long windows

| no. | promise |
| --- | --- |
| P127 | Windows may last 31 days. Beyond an hour, a site's disk keeps just the events and columns that the rule reads. |
| P128 | Under `FROM NOW`, exactly the events saved from `counts_from` count. Status and alerts show that instant, and it carries over to a version that needs no further events. |
| P129 | All events stay for 67 minutes plus the longest window of an hour or less, so a new rule of such a window misses none. |
| P130 | About two and a half hours of traffic after its rule's deletion, an archive is gone. `insitu_site_archive_bytes` has the archives' size. |

## Changes of rules

| no. | promise |
| --- | --- |
| P131 | A rule has an `ETag`. An outdated `If-Match`, or `If-None-Match: *` if the rule exists, gives 412 and changes nothing. |
| P132 | All rules of one file or `Change-Set` go live, or none. A set must be complete in 55 s. |
| P133 | A file that `rules get` wrote can't be put over a later change. `rules check` applies the same limits of size as `rules put`. |
| P134 | There is room for 1,000 rules, 1,250 versions and 64 KiB a text. While 48 versions prepare, a put waits for 4 s at most, and then gets 429 without effect. |

## Backtests, shadows and history

| no. | promise |
| --- | --- |
| P135 | What a backtest counts for another threshold or bound is what that rule would give. Lists count as they were when each event was saved. |
| P136 | A backtest ends after 120 s, or up to 900 on request, or at 100,000 alerts. It lists 20,000, and cancelling keeps what it has. A coordinator runs two, and then answers 429. |
| P137 | A member's failure holds a backtest up for 2.5 s. If its coordinator fails, the command and the console begin it at another. |
| P138 | No live alert is delayed by backtests, investigations, searches, exports, backups or consoles. The first two draw 40 kB a second from a site at most. |
| P139 | A shadow does not touch the live version, connectors or cases. Only `shadow=true` shows it. Its records are kept for 7 days, or up to 256 MiB. |
| P140 | A promoted shadow keeps its `counts_from`. If the promotion is refused, the shadow stays. |
| P141 | Rolling back makes a new version of an old text, and leaves alerts as they are. With a version given, that and promoting can be repeated. Both obey `If-Match`. |

## Searches and investigations

| no. | promise |
| --- | --- |
| P142 | The log, its search and its counts share their filters, which include their bounds. Pages hold 1,000 records. A gap shows wherever a match could be behind it. |
| P143 | An alert's offset gives it and its revisions in order, and `events --alert` every event of its window. |
| P144 | Exports of alerts and cases are complete, in UTF-8 with a byte order mark, and in UTC. No cell becomes a formula. |
| P145 | An investigation gives a reachable site 2 s, and an unreachable one no time. A page ends at 10,000 events, 4 s or 2 MiB. The 33rd at once gets 429. |
| P146 | It shows a rule as `pending` while one of its sites is unheard, and as `clear` only on the whole window. |

## Cases and the audit trail

| no. | promise |
| --- | --- |
| P147 | Alerts of any rule go into their key's open case, or open one. Revisions add nothing to its count. |
| P148 | An outdated `If-Match` gets 412. Without one, overturning a verdict or taking another's case gets 409 unless forced. Comments are always taken. |
| P149 | Precision is the part of a rule's closed cases that were fraud, counting each once. |
| P150 | A case that anyone has worked on is kept for ever, with its history. Any other expires with its last alert. Ids are never reused. |
| P151 | A change and its audit record are committed together, and an investigation's record comes before its answer. Reading the trail needs `administer`. |

## Files

| no. | promise |
| --- | --- |
| P152 | `send`, `reference` and `simulate` agree on CSV, JSON lines, gzip, standard input, unordered rows and all options for files. |
| P153 | Nothing is guessed: a misspelt column, digits that may be grouped, a time in a doubtful unit, a local time that never was, and bytes that are no text are all errors. |
| P154 | `send` tells the number saved. Its exit code is 2 if it skipped a row, or 3 if `--rejects` took such rows, with their lines and reasons. |
| P155 | `--watch` only reads its folder, passes over temporary files, holds an unfinished line for `--settle` (60 s), and refuses a file whose read lines have changed. |
| P156 | A folder of rejects has one sender at a time, which waits while a site is away. |
| P157 | Batches may be compressed with gzip. The limits of 4 MiB, 50,000 events, 1,024 bytes a text and 64 outcomes also apply once inflated. |
| P158 | `rules test` exits with 3 if any alert is missing or extra. A test needs events, and may have no unknown setting. |

## Kafka and webhooks

| no. | promise |
| --- | --- |
| P159 | Without settings or a registry, a source takes bare JSON, Schema Registry's frame and Connect's envelope. Avro and Protobuf become dead letters. |
| P160 | Unknown fields are dropped. A record becomes a dead letter for a misspelt column, an age of over an hour, or a size of over 512 KiB. |
| P161 | Each dead letter is written, perhaps more than once, with its key, its value, `insitu-reason` and `insitu-origin`. A saved record never is one. |
| P162 | Only committed records are read. A new partition is found, and a silent broker passed over, in about 10 s. |
| P163 | A site reports unread records that Kafka has deleted or lost, and continues. If an election returns them, they are saved. |
| P164 | Kafka's own settings for TLS and SASL work, OAUTHBEARER among them. |
| P165 | Copied records have their alert's `id` as key. After a restore the copy resumes at the `gap`. If Kafka has forgotten its offset, it halts with a message and repeats nothing. |
| P166 | Records are posted as CloudEvents whose `id` never changes, until a 2xx comes within 10 s. Those set aside are retried about every 10 s, also after failovers. |
| P167 | `SEVERITY` shows in its version's alerts, and decides nothing. |
| P168 | `rules` and `minSeverity` both filter a connector's records. It gets all gaps, except those of rules that it filters out. |
| P169 | A connector never stops retrying, at 0.2 to 10 s, and its failure delays no other. |

## Readers and rollbacks

| no. | promise |
| --- | --- |
| P170 | If a reader's `Last-Seen` shows that a record was lost, every reader gets a `gap`. One from another cluster is answered with 409. |
| P171 | If a sender's shows that a batch was lost, it gets 503, and the site stops saving until the disks are back or the loss is accepted. |
| P172 | `Last-Seen` can't be forged to feign a loss. `send`, `alerts`, the console and the copy to Kafka all use it. |
| P173 | A restore moves the offsets on to a `gap` for `*`, which is also what any skipped offset gives. |
| P174 | Server-sent events continue after `Last-Event-ID`, are never silent for over 10 s, and end in a 410 once retention has passed the reader. |
| P175 | Every `GET` has its `HEAD`. Answers to HTTP/1.0 are not chunked. An unknown `Content-Encoding` is a 415. |

## Tokens and certificates

| no. | promise |
| --- | --- |
| P176 | The six roles give exactly their documented rights, which `/v1/me` shows. |
| P177 | Revoking a token silences its open streams and polls. One token that administers must remain. |
| P178 | A named token's secret is shown once, and only its digest is stored. There can be 10,000. An addition by `sha256` can be repeated. |
| P179 | Only coordinators take tokens of OpenID Connect, if the issuer made them for `clientId`, and up to a minute past their expiry. A user outside the listed groups gets 403. |
| P180 | The provider's keys are fetched each five minutes and when a new one is named, and are kept while it is down. |
| P181 | The console and `insitu login` use PKCE, and renew. `insitu logout` drops the sign-in. |
| P182 | `certs renew` adds ten years under the same keys. Nodes adopt the files within about 2 s, in any order, and keep their connections. |
| P183 | If new files are damaged, mismatched or unacceptable, a node logs that and stays with the old ones. |

## Backups

| no. | promise |
| --- | --- |
| P184 | A backup is one instant's streams, versions, shadows, lists, alerts, cases and audit trail. It has no tokens or certificates, and is private to its owner. |
| P185 | Only a finished backup has its name. `verify` works offline. A truncated or damaged one changes nothing, and gives exit code 2. |
| P186 | Backups work at all feature levels, and all later builds read them. |
| P187 | Without `--overwrite`, rules and lists that have changed since are kept. A column of another type stops a restore before it begins. An interrupted one can be repeated. |
| P188 | Alerts return to their offsets if those are free. They are not sent to webhooks, topics or readers beyond the gap. |

## Upgrades

| no. | promise |
| --- | --- |
| P189 | Folders of 0.1.0 to 0.3.0 open unchanged, with events, receipts, rules, alerts and offsets, whether nodes restart in turn or together. |
| P190 | A call above the cluster's feature level gets 409, with `level` and `needed_level`. A new cluster has its build's level. |
| P191 | If a node is in the way, `upgrade` names it, does nothing and exits with 3. `--dry-run` never acts. A node left out by `--without` gets the level on its return. |
| P192 | Once the level is raised, older builds refuse the data and leave it alone. Sites give the level back to coordinators that were restored from before. |
| P193 | Errors and unknown settings in a configuration come with line, column and hint. Nodes must agree on `beatMs`, `shares` and `shardSecret`. |
| P194 | An outdated deployment file can't remove or revive a site. A removed site gives senders 503. |
| P195 | Disks of different logs are never combined. With all three disks empty, a site saves only after they are back or the loss is accepted. |

## The console

| no. | promise |
| --- | --- |
| P196 | Green at the top means that all sites are reachable, all machines ready and all rules on time. What could not be fetched is shown as unknown. A dead machine shows in 45 s. |
| P197 | Each view has an address that any coordinator serves, and suits a phone. A reload keeps drafts. |
| P198 | The editor never saves or deletes over a colleague's unseen change, and asks before it saves an untried text. |
| P199 | As far as the role allows, it searches, exports a million alerts, investigates, backtests, and handles shadows, history, lists and cases. |
| P200 | It uses no other origin and no cookie, takes `#token=` out of the address at once, and makes no calls while hidden. |

## Metrics and figures

| no. | promise |
| --- | --- |
| P201 | `status` exits with 3 if a node is not ready, a site is unreachable, a rule lags by 2 s or a connector by 10 s, or a dead letter or lost record is under ten minutes old. It exits with 1 without a coordinator. |
| P202 | While detection runs, `insitu_detection_share` adds up to 1. Every coordinator's `insitu_rule_alerts_total` has all of a rule's alerts, and no revisions. |
| P203 | Alarms fire when keys go unjudged for 30 s (`InsituDetectionStopped`), when a rule stops (`InsituRuleLags`), when the log is lost, and 30 days before a certificate expires. |
| P204 | With the documented job and a `metrics` token, the example alarms and the dashboard work. |
| P205 | About half a second suffices to replace a site's leader, the log's, or an owner of shards. |
| P206 | Apart from processor time and fsyncs, one fault leaves an alert within 1.45 s at round trips of 80 ms, and within 1.85 s at 150 ms. |
| P207 | For 1,000 events at 400 simulated sites, three rules cost 21 to 24 record bytes. The main rule costs 217 to 306 in a storm, and 160 to 177 on sparse calls. |
| P208 | 248 MB of heap serve 5,000 events a second at a member. Once its cache takes half of the heap, it answers 429 and does not fail. |
