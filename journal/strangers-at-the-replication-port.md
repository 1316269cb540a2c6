# Nothing limited the connections to the replication port

## How it showed
It was found by reading. Anyone who reached the port could open connections until the node ran out of files or memory, since each was kept for the 10 s of a handshake.

## Cause
Only the links and HTTP counted their connections.

## Fix
The port keeps 256 connections whose callers have not yet shown a member's certificate, and closes the oldest beyond that (`Peers`). Refusing new ones would have let a stranger keep the members out.

## Test
`MutualTlsTest.strangersHoldOnlySoManyConnectionsAndKeepNoMemberOut`.

## Cost
None in ordinary use. A stranger who opens over 256 connections during a member's handshake still breaks that handshake. The members' standing connections are not affected.
