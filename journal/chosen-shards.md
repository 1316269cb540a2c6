# Callers could choose the shard and the slot of their keys

## How it showed
In the simulator, one site had pushed 1,000 keys of a kilobyte each that were chosen to share a slot, which took seconds to find. After a takeover some of them were used again.
The alerts of other keys at other sites then took up to 9.2 s, and 2.3 s on average. With keys that were not chosen they took 0.9 s at most.

A lookup restates every key of its slot, and the other keys of its round wait for that. By reading, keys in one shard are also evaluated by one thread of one coordinator, and the other keys of that shard queue behind them.

## Cause
All nodes must agree on this hash, so it had no secret.

## Fix
`insitu deploy` and `insitu cluster up` draw a `shardSecret` for `deployment.json`, and a node's process hashes keys with SipHash under it. A simulation has none, and stays deterministic.

A wrong secret would have a node look for keys in the wrong place, so it must not go unnoticed. Each link begins with a fingerprint of it, and a coordinator's data folder keeps one.

## Test
`NodeConfigTest.keysThatWereChosenToShareAShardAreSpreadByTheClustersSecret`, `LinksTest.nodesWithDifferentSecretsForTheirShardsExchangeNothing` and `DataFormatTest.aFolderKeepsTheSecretOfItsShards`.

## Cost
SipHash is slower than the hash before; we did not measure by how much. The secret can't be changed, a file without one keeps the public hash, and whoever has a machine's files knows it.
