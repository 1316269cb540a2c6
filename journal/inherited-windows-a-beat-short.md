# A new owner's search for due windows was a beat short

A tester (a model) suspected it from reading, and `InheritedWindowsTest` confirmed it on one shard. We have not seen it on a cluster.

If a checkpoint has no room for a key whose `SETTLE` window is due, its beat can be held back to just that window's. A new owner searched from that beat's instant on, but a beat also judges the windows that fell due in the 500 ms before it. Those matches got no alert and no gap.

The search now begins after the beat before. That costs one more beat's windows in each takeover.
