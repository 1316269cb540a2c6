# A peer could cause any amount of decoding

## How it showed
It was found by reading, and each case was then shown in a test.

- A few bytes could announce a text or a list of up to 64 MB, which was allocated before the message turned out to end too soon. A hundred bytes could also really hold a million items.
- Short messages were decoded on the thread that carries heartbeats, however slow that was.
- A statement could repeat a key of a million characters in less than a bit, and coordinators hash the key of each.
- A decoder remembered pushed events until their beat was closed, which a peer need never do.
- Signs of life went to another thread's queue without back-pressure, and one peer could hold hundreds of connections.
- A coordinator passed a member's answers about its health on to any node, unasked and at any length.

## Cause
The limits were for one message, and had nothing to do with what it had cost to send.

## Fix
A message may decode to 256 bytes for each byte that was sent. Both ends count alike, so the encoder pads a denser one with zeros, which the range coder reads past the end anyway.
What earlier messages left unused counts too, up to 1 MB, so ordinary traffic needs no padding. A long text is charged for each use, and a decoder forgets its events after 16 MB.

`PeerShare` gives each distant peer a part of the links' threads and a rate of messages, whatever its connections. `HealthCollector` passes on one short answer for each question.

Nesting needed no fix. A relay can't hold another, an outcome can't hold outcomes, and the parser of a stream's text refuses deep parentheses.

## Test
`DecodingLimitsTest`, `GreedyPeerTest` and `HealthCollectorTest.aMemberGetsOnlyOneShortAnswerPassedOnForEachQuestion`.

## Cost
The format of the links and of the coordinators' replication has changed. A very dense message is longer, at a byte for each 256 that it holds.
