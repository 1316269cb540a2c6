# A message that was too large was tried for ever

It was found by the review of commit 6c9dd5b.

## How it showed

900 events of 16 KB for one key, and then a takeover, stopped the alerts of the whole cluster. With no fault at all, 70,000 events of a key
in one millisecond lost its next alert, and had the site's link closed three times a second.

## Cause

A restatement was bounded by its number of events, and could end only between two milliseconds. One that passed a limit of the codec or of a
frame closed the link, and the coordinator asked for it again. When the frame was refused, `Connection.write` also left the message's bytes
charged to the outbox, so the link counted as congested for good.

## Fix

- Scans, fetches and the answers to pulls are bounded by bytes as well as by events.
- Pushes have no identity, so a millisecond can't safely be restated in parts while reports pass between them. If one holds more than
  16,384 pushed events or 512 KB, or [32 KB of long values](wide-key-fills-the-line.md), the site *takes them back* instead: a report says that they count as unsent again, and lifts the ceilings
  over their windows. Whoever needs them pulls them, and those answers have always come in parts, at a pace.
- A page of a scan may end within a slot, since callers can choose keys that share one. Such pages are numbered, and a lost one has the slot
  begun again. The keys of a bucket are kept in order, so a page of a crowded one costs no more than another.
- A site's log leaves out a key that repeats the one before, so the statements of many rules on one long key fit an entry.
- A coordinator sends its requests in parts of 512 KB.
- An event whose texts and outcomes take over 256 KiB is refused with 400.
- `Connection.write` frees a message's bytes whatever becomes of it.

Taking back bears on all of a key's windows. At first, after one more late event, a scan then named an instant just after the beginning of time.
Coordinators refuse that as [unsound](unsound-reports.md), so a new owner asked for the same page for ever, and never raised the alerts that its replay
should have found. A site now names the beginning itself.

## Test

`BoundedMessagesTest` puts every message through the link's encoder, and checks that each event comes back once. `CrowdedInstantTest` counts such a millisecond exactly through a takeover, in the simulator. They, `EventSizeTest` and
the new case of `LinksTest` fail without the fix. `ScanCursorTest` loses a part of a slot. `SiteGatewayTest` sends 70,000 requests, and fails if they are not split.

`TakenBackPushesTest` counts exactly under three rules, amid takeovers, cuts and restarts of the site. It missed an alert because of that refused page, for which `KeyHistoryTest` has a case too.

## Cost

Events that are taken back cross the link again at the pace of a flooding key, and their key's verdict waits meanwhile. A key with large
events takes more round trips to fetch. There is the new limit on an event, and pages and the site's log have a new form.
