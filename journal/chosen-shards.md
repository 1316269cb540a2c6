# Callers could choose the shard and the slot of their keys

## How it showed
In the simulator, one site had pushed 1,000 keys of a kilobyte each that were chosen to share a slot, which took seconds to find. After a takeover some of them were used again.
The alerts of other keys at other sites then took up to 9.2 s, and 2.3 s on average. With keys that were not chosen they took 0.9 s at most.
Found by the author of the fix for [colliding keys](colliding-keys.md).

A lookup restates every key of its slot, and the other keys of its round wait for that. By reading, keys in one shard are also evaluated by one thread of one coordinator, and the other keys of that shard queue behind them.

## Cause
All nodes must agree on this hash, so it had no secret.

## Fix
`insitu deploy` and `insitu cluster up` draw a `shardSecret` for `deployment.json`, and a node's process hashes keys with SipHash under it. A simulation has none, and stays deterministic.

A wrong secret would have a node look for keys in the wrong place, so it must not go unnoticed. Each link and each connection of a replicated log begins with a fingerprint of it, and a coordinator's data folder keeps one.
So neither a copy from a backup nor one from the other coordinators can be read under another secret. A site stores nothing that depends on it.

## Test
`NodeConfigTest.keysThatWereChosenToShareAShardAreSpreadByTheClustersSecret`, `LinksTest.nodesWithDifferentSecretsForTheirShardsExchangeNothing` and `DataFormatTest.aFolderKeepsTheSecretOfItsShards`.
`MutualTlsTest.aMemberWithAnotherSecretForItsShardsGetsNoAnswer` covers the logs.

## Cost
SipHash is slower than the hash before; we did not measure by how much. The secret can't be changed, a file without one keeps the public hash, and whoever has a machine's files knows it.
