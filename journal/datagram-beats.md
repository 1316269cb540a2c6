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
channel: one key for each direction, a counter as the nonce, and no negotiation. `DatagramCipher` is all of it.

## Keeping it a link

The encoder learns from every message, so the other end must get all of them, in order. We could have given datagrams
a model of their own that learns nothing, but at full size the beats carry nearly all records. So messages are numbered,
a datagram is kept until a confirmation every minute, and a hole is asked for and filled over TCP. The cores
can't tell that anything changed.

A lost datagram shows only when something follows it, or after 1.5 s of silence
([added in review](review-of-the-cores.md#a-second-review)). So at first only beats and pulses went this way. Requests, answers,
snapshots and detours stay on TCP, and so does a link that has lost a datagram, for a minute. A lossy path thus
behaves much as before. A new connection first sends a *copy* as a datagram, so a firewall costs bytes and no time.

The price: a site that is cut off no longer notices by its own TCP within 2.5 s, but within 90 s. The coordinator's
probes still do, and it dials again.

## Measured

On real processes, on a quiet 32-core machine: four sites at 5,000 events a second under the main rule, 60 s after
30 s of warm-up, seeds 7311 to 7313, the two commits in turn. The median, and in brackets the worst. No promise was broken.

| | bytes per 1,000 events | on sites' links | among coordinators | slowest alert (ms) | cores at the sites |
| --- | --- | --- | --- | --- | --- |
| TCP, 4002e72 | 364 (376) | 105 (108) | 259 (268) | 759 (784) | 2.02 (2.22) |
| **datagrams, e9b657d** | **263 (265)** | 74 (77) | 189 (189) | 758 (759) | 1.93 (1.95) |

In the simulator at 400 sites (seed 7303), all upkeep fell from 276 to 111 bytes a second a site.

At [full size](full-size.md) the same 90 s of the same calls cost 90 bytes where they had cost 125. Those are single runs, with
other changes between them; the beats account for 32 of the 35 by arithmetic.

Under 1 to 2% of loss, duplication and reordering, the [independent check](independent-check.md) found none of 530 alerts late.
UDP failing alone in mid-run is tested only on one link, in `DatagramsTest`. We had missed that case: see
[the review](review-of-the-cores.md#a-second-review).

## Pulls and their answers too

In the full-size storm a site had up to 19 frames a second, and their wrapping was half of its bytes. In such a flow the
next message shows a loss sooner than TCP's timer would. A lone request would cost more as a datagram, though, since the
end of a flow is asked about. So since 7376167 requests and answers go as datagrams too, and any message does only as the
fourth or later of a steady flow.

One run of each at 50 sites, on the same calls, with another team judging. Bytes per 1,000 events on the sites' links:

| seconds into the storm | 17b8481 | 7376167 |
| --- | --- | --- |
| 0 to 450 | 409 | 347 |
| 450 to 570 | 626 | 518 |
| 570 to 600 | 691 | 586 |

That is 15 to 17%, where we had reckoned on 28%. The later run had 13 late alerts of 20,696, the slowest 2,351 ms, in the
stretch that led up to the coordinator's kill. The earlier had none, with 1,999 ms there. We can't say that the change is
innocent of that. It has not run at full size.

## Under a flood of forgeries

A forged datagram with a guessed id costs the links' thread a decryption, and we feared that a flood would starve its
connections. It does not, since Netty reads only a few datagrams before it turns to the other sockets. One link on loopback
carried 60 beats, 200 ms apart, on 8 cores shared with a test run and without the optimizing compiler. One run of each:

| forgeries a second | links' threads (cores) | median beat | slowest beat | losses noticed |
| --- | --- | --- | --- | --- |
| none | 0.01 | 3 ms | 13 ms | 0 |
| 20,000 of 30 bytes | 0.51 | 2 ms | 8 ms | 0 |
| 1,570,000 of 30 bytes | 1.00 | 2 ms | 1,301 ms | 1 |
| 1,510,000 of 2,000 bytes | 1.00 | 97 ms | 178 ms | 0 |
| 1,270,000 of 30 bytes, with no seal's id | 1.00 | 1 ms | 1,301 ms | 1 |

The harm is a beat that is dropped, and is asked for after 1.5 s of silence. From then on the link uses TCP. The last
row needs no decryption and does the same harm, so we built no limit on decryptions: it can't tell a real beat from a
forged one either, and would let a far smaller flood drop it.

## In the simulator

Its `WireCostModel` used to restate the rules for leases, confirmations and silence. It now drives a link's own `RetransmitSender`,
`ReorderBuffer` and `DatagramLossDetector`. On a storm at 40 sites (`insitu traffic --sites 40 --phones 20000 --minutes 15 STORM`) upkeep went
from 8,949,729 to 8,947,772 bytes, and under `central` from 8,402,853 to 8,401,216: 0.02% less. Records and alerts were the
same. It still loses no datagrams, and does not send by TCP what a real link would batch or find congested.

## What is left of a beat

28 of its 48 bytes are IP and UDP. Among coordinators, most of what is left is Ratis's own heartbeats, 2.9 kB a second
however many sites there are. That is over half of all bytes at four sites, and under 2% at 400.
