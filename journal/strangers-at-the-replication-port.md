# Nothing limited the connections to the replication port

## How it showed
It was found by reading. Anyone who reached the port could open connections until the node ran out of files or memory, since each was kept for the 10 s of a handshake.

## Cause
Only the links and HTTP counted their connections.

## Fix
The port keeps 256 connections whose callers have not yet shown a member's certificate, and beyond that closes the oldest of the host that has most (`Strangers`). The port of the links does the same. Refusing new ones would have let a stranger keep the members out, and closing the oldest of all let one host break their handshakes.

## Test
`MutualTlsTest.strangersHoldOnlySoManyConnectionsAndKeepNoMemberOut` and `StrangersTest`, whose `manyHostsBreakNoHandshake` is expected to fail.

## Cost
None in ordinary use. A stranger who opens over 256 connections during a member's handshake, from as many hosts or from the member's own, still breaks that handshake: until it ends, nothing shows who is calling. The members' standing connections are not affected.
