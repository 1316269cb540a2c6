# Control characters in a key stalled a site

**Found by** a tester (a model). One batch of 300 events, whose two texts were padded to 1,000 bytes with zeros, stopped a site's core for seconds under `PARTITION BY caller, callee`. The site was named, and another sender waited up to 4.7 s for its acknowledgement.

**Cause.** A key of several parts is JSON. Each control character went through `String.format`, each time that the key was built. That costs far more than the site charges for a character.

**Fix.** `HexFormat` appends the digits. With the same batch, acknowledgements take at most 0.1 s and no site is named.

**Test.** `PartitionKeyTest` shows that the spelling is unchanged. No test shows the stall, as that would have to assert on time.
