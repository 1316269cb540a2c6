# The keys that each shard spared outgrew a small budget

**Found by** `LaggingRuleTest.aCoordinatorStaysWithinItsMemoryWhileAnotherRuleGoesOnMatching`, once open keys were counted in full. A budget of 60 kB held 136.

**Cause.** Each of 64 shards kept two open keys, whatever its budget.

**Fix.** Keys without a deadline are all parked once a coordinator is a quarter over its budget. In that test it then holds about 65 kB. The test is unchanged.

**Cost.** Not timed. At a real budget a shard's share is mostly more than two keys anyway.
