# Keys that were chosen to collide

It was found by the review of commit 6c9dd5b.

## How it showed

20,000 light calls from numbers with one `String.hashCode` hung all three members of a site, and did so again after a restart. Whoever dials
chooses these numbers.

## Cause

A site's index put all those keys in one chain with one fingerprint, so checking any of them read the events of all. Other tables were as
weak: the open-addressed ones at sites and coordinators, and every `HashMap` whose key is a record that holds a key or a `Value`. Java's
own defence works only for keys that are `Comparable`.

## Fix

`KeyedHash` is SipHash-2-4 with a secret that each node draws when it starts. A simulation draws none, and so stays deterministic. It serves
the index, the histories and the numbers of their pushed events, the idempotency keys, the coordinators' packed keys, every `Value`, and the records that wrap a key in the link's
models, the restater and the router. Nothing that two nodes must agree on depends on these hashes or on their order.

Two hashes must be the same on all nodes: the terms of the alert log's index, and the sources that admission charges. They now take 64 bits of
SipHash without a secret, so it is out of reach to make many of them equal, or to match another's.

The hash into shards and slots stayed public at first, and [got a shared secret later](chosen-shards.md). Keys that share a slot
are [scanned in parts](oversized-messages.md). A coordinator's sets of slots keep a public hash, as a shard has too few slots to crowd them for long.

## Test

`CollidingKeysTest` counts the reads for 4,096 colliding keys: 25 million without the fix. It and `CollidingTermsTest` also check values,
pushes, sources and terms, and fail without the fix. One of its cases, and one of `KeyStateStoreTest`, take over 30 s without the fix. `KeyedHashTest` has SipHash's published values.

## Cost

A key is hashed anew for each table, where Java would have cached its hash. We did not measure that. The terms of the alert log's index and
the charges in a site's log have a new form.
