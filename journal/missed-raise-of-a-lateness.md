# A site that had missed a raise of the lateness gave false alerts and silent misses

## How it showed
A tester (a model) cut a site off, raised the lateness from one hour to six, and healed the cut after three hours. A use that had been paid for at that site was alerted as unpaid, and a match there got neither an alert nor a gap.
In a second run, a batch that the site had saved during the cut was sent again with its `Idempotency-Key`, and was saved again.

## Cause
The site dropped its events by the hour that it knew. The coordinators went by the six hours that it should have held. A site said what it lacked only when a rule opened, and only the first raise of a short rule opens it anew.
Its backlog leaves out a pushed event that has expired, so nothing showed the loss. The guard against forgotten repeats asked only about rows with ids.

## The options
| option | why not, or why |
| --- | --- |
| A cut-off site keeps all for two days | It gives the right answer, but six hours are already 332 MB of heap at 5,000 events a second, and every cluster would pay. |
| A raise holds only once all sites have confirmed it | One absent site would deny it to all, and one that returns in time to have its events would get a gap. |
| Each raise opens the stream's lanes anew | It is three lines. But every site would go through its whole archive at each raise, and its rules would lag meanwhile. |
| A cut-off site says what it holds in all its reports | Every long cut would pay, with a statement for each rule every half minute. |
| **The site says so when it learns of a change, and is not counted before** | Chosen. Only a site that was away across a change pays. |

None but the last was built.

## Fix
`RuleFilter` works out again from when it has all events, whenever the lateness of its lane has changed. The coordinators already knew what to do with that: only certain hits are alerted, and the rule gets a gap.
That alone leaves a race, since a site can catch up before the catalog has reached it. So `LatenessNotice` calls a site incomplete that was out of touch for an hour across a change, until it has closed a beat under the new catalog.
At first it made such a site unheard. After an outage of the coordinators, alerts then named a healthy site, as seeds 5000000000005 and 5000000000037 showed. Now they wait for it.

A site that hears of a raise late now takes over the keys of the batches that its log still has. An older row is refused as too old if its batch has a key, as one with an id already was.
A row without a time can't be told from a new one. So `send --watch` trusts the longer lateness only two days after a change.

## Cost
By the code, such a site is counted up to two seconds later. Each message of reports costs one pass over the streams, and one lookup.

## Tests
`ChangedLatenessTest` and `OldIdsTest`, each with single cases and with seeded changes and cuts, and [the ordeal](standstills-in-the-ordeal.md).
