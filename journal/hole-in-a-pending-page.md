# A page of the pending list had a hole

The ordeal's seed 900730000018 read a page during a takeover. It had one window of a key, lacked the next, and went on with another rule.

## Cause

An owner answered for its shards, took over others, and answered again for all. The asker dropped the second answer's windows of the shards that it already had.
But that answer was a full page, and two new windows of those shards had pushed others out of it. Their places were filled from the first answer, beyond the hole.

## Fix

`QueryClient` keeps every window that it does not have yet. A page then never reaches beyond the end of a full answer. It costs nothing.

## Test

`QueryClientTest`.
