# A broker that spoke TLS ended the nodes that did not

## How it showed

A tester (a model) found it on real processes. After a broker was restarted with TLS, each leader in turn ran out of heap.

## Cause

Kafka's clients allocate the size that the first four bytes of an answer give. A TLS alert reads as 352 MB.

## Fix

`ProtocolGuard` limits the first answer on each connection to 1 MiB, also in a SASL login, and logs the likely cause. A check before the clients open would miss a broker that changes later. A limit on all answers would refuse large fetches.

## Cost

It uses private fields and a constructor of Kafka's client, so another release of that needs a look.

## Test

`ProtocolGuardTest`.
