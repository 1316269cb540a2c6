# Gaps where nothing was lost, and ids that stayed, after a lower lateness

## How it showed
A tester (a model) found these on real processes, with no fault:

- A lateness of six hours was lowered to one and put back. A record from between was accepted, and wrote a gap. A lowering alone wrote gaps for times before the cluster began.
- One record of a late stream that no rule read wrote a gap of 5.4 hours.
- After a lowering from two days, a new id stayed taken for those two days.

Reading gave three more: a lagging usual rule dated the late streams' events as its own, an investigation looked back only an hour for lost sites, and `send --watch` doubted a parcel after an hour.

## Cause
Events expire in the order of their times (`Lateness.heldFromMs`). So after a lowering, the newer ones stay until the last older one goes. But a debt was dated by the lateness of the event's own era, and so passed for expired while it was kept and evaluated.
Its gap was then dated back by the other function, to hours before. Ids had the opposite fault: they went by what is kept, and not by what was promised.

## Fix
`Lateness` has all answers, and derives them from `heldFromMs`:

| question | answer |
| --- | --- |
| When does this event expire? | `heldUntilMs`, the exact inverse. It rises with the time, so a batch's oldest event is also its first to expire, which the sites had assumed. |
| And if a site that missed a lowering has dated it? | `heldAtLeastUntilMs`. It replaces a guess from the time at which the site was last settled. |
| Is this id in force? | `remembers`: for as long as was promised, and while its event could be accepted again. So a lateness that is put back lets no repeat through. |

An event that no lane reads is dated by its own stream at the least.

## A hole that the fix would have opened
Nodes evaluate five minutes more of events than they promise, and keep seven. A gap is written only once those five are over. But when a lowering runs out, hours expire at once, and those minutes with them.
A site that returned just after that instant would have had no gap yet, and its windows no verdict. The wrong dates had hidden this behind their false gaps.

| option | why not, or why |
| --- | --- |
| Write the gap early | It breaks the promise to the last events before the change, and the sites and the coordinators would still drop them at the same instant. |
| Let the oldest time catch up at twice the clock's pace | A lowering from two days would take four, and the minutes would be halved. |
| **Keep what expires at once for twelve minutes more** | Chosen. The coordinators let go a minute before the sites. |

Expiry is a part of applying both logs, so the twelve minutes are stored with a change that is made at feature level 16. One that was made at level 15 runs out as it did.

## Cost
Twelve minutes more of disk, once for each lowering. Dating an event looks at each era, of which a stream has at most 16.

## Tests
`LatenessTest.allWhoAskHowLongAnEventIsKeptAgree`, `ChangedLatenessTest` and `OldIdsTest`.
