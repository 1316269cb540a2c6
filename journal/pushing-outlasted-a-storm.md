# A site pushed all its events for half an hour after a short storm

## The problem
A tester (a model) sent 600 near misses a second to two sites for 35 s. One of them then pushed every harmless call for as long as the tester watched, which was seven minutes. By the code it would have been from 30 minutes to four hours.
Admission did not know of that mode, so 16,000 harmless calls a second were never refused, and all alerts were 35 s late and falling further behind.

At 1,000 sites under 24 rules, no storm was needed. Pulls spend a site's credit and events earn it, so pulls that fetched nothing made sites give up filtering, and refusals hastened that. Pushing spared few of those pulls.

## The fix
Pushing is only a way to save bytes, so it must not be able to flood. `PushingSpell` keeps that:

- A spell begins only while filtering sends half of the events anyway, and has lately cost more than pushing would.
- It ends before a report that would push over twice as many events a second as came when it began.
- It ends after 30 s, since a site that pushes can't see whether filtering would pay again. The debt stands, so the next spell follows within a few beats if it does not.
- None begins or goes on while the site is told to slow down, or a rule is paused.

We did not teach `LoadEstimator` the mode, as the review proposed. Only the leader knows it, and a source would be refused for a choice that the site can simply drop.

## What it costs
In a model of a storm that never ends, where each event is claimed and then pulled, a site filters in under one beat of fifteen.
Four simulated workloads that defeat the filter took the same bytes before and after: 12 calls in two minutes, 40 in ten, thin evidence at 40 sites, and a flood of new keys. So they say nothing of a long spell.
A site that is pulled far more often than it is called now goes on answering. Its bytes are no longer bounded by those of pushing everything.

`FilterStrategyTest` has the cases.
