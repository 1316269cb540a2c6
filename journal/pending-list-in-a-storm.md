# In a storm, the list of pending windows was not answered after a takeover

## How it showed
If a shard moved while a site was cut off, `/v1/pending` answered only 503 until that site returned. It did so in all five runs of a storm on real processes.
Found by the promise check.

## Cause
The new owner answered only once it had looked up, at every heard site, each key that the lost site had sent an event of. Those lookups are bulk work that gives way to alerts, and a storm has tens of thousands of such keys.

## Fix
The pending windows [are in the log](pending-list-is-incomplete.md), so an answer needs none of those lookups. It waits only for the keys that the last owner may not have got to.
If the sites take over a second to restate one of those, and it may have to wait for a site, it is listed with the reason `evaluating` (`PendingWindowScan`).

The heard sites name those keys in their replays, which used to give way to the lookups as well. After several takeovers in a row that took over 20 s, which we found while testing this fix.
So while a site is unheard and a client asks for the list, four sites at a time send their replays at full speed, unless the shards are half a second behind (`RecoveryScheduler.hurryReplays`).

## Test
`PendingInAStormTest`: slow coordinators, and a lost site that has sent events of 20,000 keys. The list used to go unanswered for 16 s. A question that is asked 2 s after the owner's death now gets all 300 windows.
Its second test has six takeovers in a running storm.

## Cost
That of the rows. A hurried replay takes some time from the alerts of the same seconds. A shard still answers only when no key is due, so coordinators that are too slow for their alerts answer 503 too.
`PendingInAStormTest.coordinatorsThatAreShortOfProcessorTime…` shows that, and is expected to fail.

## What is left
The list can also go unanswered without a storm, when one site returns after a takeover while another is still away. The promise check saw 12 s of that under the `central` plan.
We played those faults in the simulator with slow coordinators. Each return began a replay that reached back 25 to 40 s, and put the shards up to 2.7 s behind.
The replay is not hurried then, and a page waits for it. Four questions in a row, a second apart, got 503. We changed nothing, since a page that did not wait would lack windows.
