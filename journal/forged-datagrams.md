# Nothing limited forged datagrams

## How it showed
It was found by reading. Anyone who reached a UDP port could have each datagram decrypted on the thread that also carries heartbeats. Such a flood crowds real datagrams out of the
socket's buffer, and a link that loses its last one is held up for 1.5 s. That would come again whenever the link went back to datagrams.

## Cause
A datagram names its cipher by a number that is easy to guess, and a useless one had no consequence.

## Fix
Dropping forgeries faster would not keep the buffer free. So after 500 useless datagrams in a second, the socket is not read for 10 s. Each connection tells its peer at once,
by a new signal, and the peer sends all that is unconfirmed again over TCP and keeps to that for a minute. A flood that goes on renews this.

A peer that has the key, and sends on without a confirmation while its messages wait, is no longer taken in either. That way around the back-pressure has no test.

## Test
`DatagramsTest.aFloodOfForgeriesMovesTheLinkToItsConnection`.

## Cost
During a flood, and for up to two minutes after it, the node's links cost what they do without UDP.
