# A healthy site with a busy line was named as unheard

It was found by the review of commit 6c9dd5b.

## How it showed
A site saved a batch with thousands of long, random keys, which its line needed seconds to report. It was called unreachable, and alerts named it as `unheard`.
So were the other sites, if those keys had to be pulled from them.

## Cause
Probes and their answers wait behind whatever is on a site's line, so a gateway allows the time for that. Three things were not allowed for.

- A site announces each large message, but it counted half a byte for a character of a key. A message of random keys took longer than announced.
- Of what a gateway sends, only lookups were counted, and not pulls or catalogs.
- A beat is closed by the last part of its report. A site that sent parts for over 5 s counted as stalled.

## Fix
`LineBytes` guesses the size of a message for both directions, and counts long keys in full. A site merges reports only up to 64 kB.

When a large message of a site that is behind has come, its gateway tells all owners its size. `StalledSites` does not count the time that a line of 1 Mbit/s needs for it.
The site's own announcements earn it nothing there, and no site gets more than 20 s.

## Test
`LateAlertsTest.aSiteWhoseLineIsBusyIsNotNamedAsUnheard`, and `BusyLineTest`. Its last two tests show that a site which is cut off in such a burst, or never ends it, is still named.

## Cost
Other sites' alerts wait for the whole burst, where they used to go out after 5 s with the site wrongly named. The largest batch that a site admits can take about 10 s of its line.
A dishonest member that keeps its line full holds them up for 20 s in place of 5 s.

## What is still open
Only the site's own messages are allowed for. A line that is much slower than 1 Mbit/s, or that other programs fill, can still get its site named.
