# The stall that was no change of lane

## The problem

Three minutes into the storm, the second [full-size run](full-size.md) stalled for a minute. Site
machines were fully busy, acknowledgements took 10 s, alerts 55 s, and the standby grew to 7 GB. A
rehearsal had stalled much like that when a lane changed, so we took that for the cause, and meant to
spread a change of lane over time.

## It was not that

- The rehearsal ran before `Planner` learned to judge a lane as a whole (df58223). The full size ran after.
- Simulated with the field test's traffic, at 400 sites and 100,000 phones, no lane changed in 14
  minutes of storm, though every site sent two surveys during it.
- The sites' checkpoints show in the run's bytes, and date their start. By that, no survey was even
  due between the storm's onset and the stall.

## What it was

Sites without an allowance are told every two minutes how many pulls that has spared them. If there
were few, and new keys keep coming, a site takes its allowance up again. A team that took over sent
this tally at once, with the pulls of its first pass, and the sites took that for two minutes' worth.

So after a takeover all sites raise their allowances in the same second. Every key near the threshold is
then judged anew, against 400 ceilings, and each of the storm's thousands of pulls a second goes to all
400 sites, whose members all begin a trail for it. The sites soon see their mistake, and must then audit a
window to give the allowance up. That fits the busy sites, the coordinators' memory and the recovery
without help. A site keeps its mode for its first ten minutes, which would explain why no short rehearsal
showed it, nor the planned kill four minutes after the stall.

We reproduced it in the simulator: 400 sites, four of them with their full-size traffic, a storm from
420 s, and the active coordinator killed at 700 s.

| the first second after the kill | before | after |
| --- | --- | --- |
| sites that went back to their allowance, of 4 | 4 | 0 |
| open keys at its end | 3,701 | 0 |
| pulls (about 110 a second before the kill) | 750 | 156 |

With only four such sites a broadcast is cheap, so the collapse itself was not reproduced. That this
was the run's stall is an inference, as its nodes' logs are lost. **We also don't know why the role changed
teams then.** We guess at a long collection in a heap that was growing into untouched memory. A later
rehearsal saw one such pause of 1.9 s cause a takeover, and a field test's coordinators now touch all of
theirs at the start.

Earlier scaled-down runs could not have shown it: with a hundredth of the phones, a site makes too few
claims to want its allowance back. Our own first attempt, with 4,000 phones a site, failed for that reason
or a like one.

## The cure (74ce404)

A team tallies only after two minutes of judging. And a site returns to its allowance only when the
saving has added up over about three tallies, since all sites hear the same one. Either would have done.
`TacticsTest` holds the second.

## A change of lane is still abrupt

It indexes a window and claims every key of the lane again, in steps but at all sites at once, and has
not run at full size. Giving it a whole window's notice would let the new lane fill from new events
alone, at the price of ten more minutes under the worse filter. That was only reasoned, and not built.
