# A stranger could keep all peers from connecting

## How it showed
Whoever reached the port of the links could hold a few hundred silent connections to it. The node then refused every new one, so no peer that restarted could dial it.
Found by reading, when the limits of [the replication port](strangers-at-the-replication-port.md) were checked again.

## Cause
The limit on connections refused the newest.

## Fix
Beyond the same limit, the oldest connection whose caller has not yet shown a peer's certificate is closed (`Links`). A peer's own connections have [their own limit](costly-decoding.md).

## Test
`LinksTest.strangersGetOnlySoManyConnectionsAndKeepNoPeerOut`. It replaces a test which asserted that the newest is refused, and checks the same limit.

## Cost
None in ordinary use. A stranger who opens that many connections during a peer's handshake still breaks that handshake.
