# Adding and removing sites

A node reads the list of sites at its start, so during a rolling restart some nodes have the old list
and some the new. Two things used to follow from that list. A site's allowance was 1/N of a total
that coordinators rely on, and a site keeps the allowance that it has announced: one more site would
have taken the real sum above the total, and a match could have gone unseen. And a site's gateway
followed from its position, so removing one would have moved the links of all after it. Both were
found by reading the code, not by a failure.

We could have put N into each lane, and had the coordinators' log start new lanes at a change. That
gives a new site a fair share at once, but a change of sites becomes a protocol of its own. It was
not built.

Instead nothing ever moves. The deployment has a roster to which names are only added, and a number
of shares fixed at the start. Gateways and shares follow from a site's seat in it. A site whose seat
is beyond the shares has an allowance of nothing, a state that the filter already had. So the sum
holds whichever list each node has read, and in whatever order they restart.

The price is in the operations guide: in a simulation, one site of ten without a share raised the
records from 9.2 to 84.5 per 1,000 events, where ten spare shares raised them to 14.3. So reserve
shares when in doubt. A removed site's share is lost for good.

Seeds 0 to 99 of the ordeal were run with the last site's share taken away, and without that change.
Neither run had a missed or a false alert. Both had late alerts or a wrong status, on the same eight
seeds, and the unchanged one on a ninth.

What remains a duty of the operator: a coordinator that has not heard of a site judges without it,
and says nothing. So a new site must get no events until all coordinators have restarted, and a
leaving one must be quiet for a window first.
