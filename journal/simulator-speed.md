# Making the simulator fast

Every change to the filter is judged by simulated bytes, and one run of 90 minutes at 400 sites took six
minutes. The reference took two more on twelve rules. All times here are single runs on a machine that other
work kept busy, where the same run varied by up to half. Only large differences mean anything.

## Where the time went

Such a run is 4.3 million beats of a site, and most beats have no event or one. A profile of the first 15
minutes showed no hot spot. A third was the indexer finding out, with streams, that it had nothing to do, and
the coordinators' polls walking all sites. The rest was spread over a hundred small methods. They were
slow because 400 sites do not fit the processor's cache, and one timeline visited each site three times
a beat and once for each event. The compiler also ran for the whole 34 s.

## What was tried

| 15 minutes, 400 sites, three rules | seconds | processor seconds |
| --- | --- | --- |
| at first | 34 | 71 |
| another collector, a small young generation, or huge pages | 34 to 40 | 63 to 69 |
| only the quick compiler | 56 | 57 |
| less inlining | 29 | 36 |
| and a timeline for each site, and no streams in an empty beat (f82aded) | 18 | 28 |
| and four threads | 11 | 28 |

**A timeline for each site.** No message between locations takes under 10 ms, so the sites and the coordinators
take turns, each running up to 10 ms past the other. A site is woken only by its timers and messages. It then saves
the events that have come meanwhile, each at its own simulated time, and does its whole beat at once. Messages
change hands between turns in the order of the sites, so any number of threads gives the same run.
The order of tasks within one millisecond differs from before: on this trace the record bytes stayed
exactly the same, and the upkeep changed by 21 bytes of 58 million.

**Skipping idle beats was our first plan, and we did not build it.** Only about half of the beats have no event,
and an empty report must still be encoded and received, or its bytes would be a guess. By the profile
that left a quarter to gain, for a second path through the site that real nodes would never take.

**Letting a site run many beats ahead** would suit the cache best. But a pull can arrive at any time, and
a site cannot be rolled back.

The coordinators' turn is serial, and bounds what more threads can give. The ordeal keeps one timeline, as
its faults reach into every machine at once. It only stopped formatting a diary that nobody had asked for.

## The reference

Twelve rules on 2.8 million events took 125 s, and now take 17 s on four cores (53 processor seconds). A window that
lacks 200 distinct values is not looked at again for 200 events, dropping an event no longer reads it, and
the rules run side by side.
