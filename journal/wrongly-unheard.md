# Sites that were wrongly unheard, and a revision that never came

Eight seeds of the ordeal broke a promise other than the deadline. Any change of the code changes a seed's whole run, so
we read each diary at the commit where it failed, and wrote a small test for each cause.

| seeds | cause | change | test |
| --- | --- | --- | --- |
| 77101574, 1077103245 | A coordinator outlived a long outage of the others and still left out a site that had returned. That belief should expire after 2 s, but its age was looked at only when some heartbeat changed. | Its age is looked at on every poll. | `LivenessTrackerTest` |
| 1077104169 | The gateway heard the site, but probing went on, and the answers waited behind restatements. The next gateway found a majority for silence and gave the site up at once. | Probing ends 100 ms after the site is no longer overdue. | `LivenessTrackerTest` |
| 1006040446 | Three gateways followed each other within 200 ms. The last one's greeting and the answers to probes waited behind what the first two had asked for. | After a handover from a live gateway, the site is not given up for 800 ms. | `SiteGatewayTest` |
| 3006548, 77103825 | Two owners disagreed on whether a site was heard. One showed its event, and the other's alert, already on its way, passed over it. | The alert log refuses such an alert. | `RecentEvidenceTest` |
| 3016099 | The site that an alert left out returned only while another site of the window was away. | Just before the window expires, it is revised as of the last report of the site that left again. | `PendingTest` |
| 3001578 | A site that returned stayed unheard until it had restated all its keys, several times over. | None. Since recovery starts empty, a site is heard once it has named the keys of its last few beats. | |

Two more came later, and both were about a coordinator that had been away.

| seed | cause | change | test |
| --- | --- | --- | --- |
| 1009010792 | The active location was cut off for 14 s, and went on believing that a site was unreachable. When the cut healed, its alerts reached the log before any heartbeat told it of its successor. | An active location that has heard no majority for 2.5 s stops. | `LivenessTrackerTest` |
| 1009051132 | A coordinator resumed after 47 minutes, and answered each of 3,103 queued reports of one site. That filled the site's line, so no probe got through. | A coordinator that is not fit drops the sites' messages. | `StallTest` |

For the first we also weighed holding back any alert that leaves a site out while the watermark is old. That would stop all alerts under overload with one site cut off.
The 2.5 s follow from the heartbeats of idle locations, which come once a second. After a shorter cut, an alert can still name a site that came back up to 2.5 s before.

## Where the log looks for contradicting evidence

Only the state machine sees the records of two owners in their order, so the check belongs there. While a site is cut off it
runs for every alert, on the one thread that applies the log. We weighed these ways on paper, and built only the last.

- Search the key's records. For a hot key that decodes two windows' worth of records for each new one.
- Index each record by key and site. That adds a row for each site in the evidence, also when no site is cut off.
- Keep the times of the last 8,192 records' events on the heap. A check is one lookup in a sorted set, and the store does not change.
  It is read back from the records on a restart, so all replicas decide alike. Older records are left to the owner, who reads them anyway.

## Needless round trips that the late seeds showed

- A snapshot could overtake a lookup that was waiting for another site, and replace a key's events with fewer. They were then fetched
  again (5000119, 5000799). A restatement that adds nothing to an open key is now passed over.
- When a site returned, keys asked again for lookups that were still under way, and its line carried the answers twice (5000134).
- A key with more hits than one evaluation raises pulled evidence anew for each part, a round trip each time (1005000811).

## What is left

- If the owner failed between the two absences of 3016099, the revision was still lost. [Revisions no longer wait](revisions-that-wait.md) for that.
- Answers to probes still share a site's line with bulk. Only announcements and the time after a handover allow for that.
- A takeover that meets a flapping site can still pass 2 s: the lookup waits until the site is given up, and a fetch and a pull follow it.
