# A site's members opened their lanes in different orders

**Found by** reading (a model), in a search of both state machines for effects that follow the order of an unordered collection. No failure was seen.

**Cause.** `LaneCompiler` gave its lanes in a `Map.copyOf`, whose order differs between JVMs. Opening a long lane begins an archive, or selects one anew from another, so the order can bear on what a member keeps.

**Fix.** The lanes come in the order of their ids. Any order was possible before, so this needs no feature level.

**Test.** `LaneTest.lanesComeInTheOrderOfTheirIdsInEveryJvm`.

**What else was read.** The state machines' other `Map.of`, `Set.of` and `copyOf` collections have one element, are only looked up, or are sorted first.
`LaneCache.sweptBeforeMs` is in no checkpoint. But only a leader reads it, when it opens a rule, and its answer is logged. A replay covers over an hour, which is as much as a lane's window can grow by, and so reaches the same value.
