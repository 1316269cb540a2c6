# Beats as datagrams

## The problem

At full size, 51 of 125 bytes per 1,000 events were beats with nothing in them, and the share grows as claims
settle. A beat cost 128 bytes for about two of its own: 22 of TLS, 52 of TCP/IP, and 52 for an acknowledgement that
tells the site nothing it needs. The coordinator notices a missing beat anyway.

## The options

Only the last was built. The others' figures are worked out from their formats, or are from
[the beat](teams-and-takeover.md).

| option | bytes a beat | |
| --- | --- | --- |
| TCP, as it was (4002e72) | 128 | |
| a beat of 1 s | 64 for each half second | a coordinator's death then costs 1,936 ms of the 2 s |
| TCP without timestamps | 104 | a setting of the whole machine |
| one acknowledgement for many beats | | Linux delays one by 200 ms at most |
| QUIC datagrams | over 100 | each is acknowledged too |
| the JDK's DTLS 1.2 | 67 | a second handshake, and its retries, by hand |
| **AES-GCM under a key sent inside TLS** | **46, and 2 for confirmations** | |

We don't like framing of our own around a cipher. It is the construction of SRTP with keys from the signalling
channel: one key for each direction, a counter as the nonce, and no negotiation. `Seal` is all of it.

## Keeping it a link

The encoder learns from every message, so the other end must get all of them, in order. We could have given datagrams
a model of their own that learns nothing, but at full size the beats carry nearly all records. So messages are numbered,
a datagram is kept until a confirmation every 30 s, and a hole is asked for and filled over TCP. The cores
can't tell that anything changed.

A lost datagram shows only when something follows it, or after 1.5 s of silence
([added in review](review-of-the-cores.md#a-second-review)). So only beats and pulses go this way. Requests, answers,
snapshots and detours stay on TCP, and so does a link that has lost a datagram, for two minutes. A lossy path thus
behaves much as before. A new connection first sends a *copy* as a datagram, so a firewall costs bytes and no time.

The price: a site that is cut off no longer notices by its own TCP within 2.5 s, but within 45 s. The coordinator's
probes still do, and it dials again.

## Measured

