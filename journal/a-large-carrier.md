# A large carrier: 1,000 sites and 300 million phones

## The questions
The rig can start 1,000 sites, but their calls fill its cores: with 330,000 events a second on four, all were named within 30 s. So we ask many machines:

1. Do 1,000 real sites and 300 million phones' standing claims fit three coordinators a location, and what do they cost in cores, heap and bytes at 350,000 events a second?
2. What gives way first in a surge to 3 million, with records that are late and repeated, five sites away and ten slow?
3. What do 200 rules cost there?

Sites of one member can answer all three. A few small machines rehearse the commands first.

## The method
1,000 sites on 49 machines, and three locations of three coordinators with 8 cores and 20 GB each: 460 virtual cores. All places were 80 ms apart, and each member had a line of 1 Mbit/s and ran without the optimizing compiler.
The stream had `record INT) UNIQUE (record) LATE UP TO 6 HOURS`, and the rules were the three of the examples. The start is cold, so more than half of the events bring a claim.

    ./insitu field run $HERE --start … --seed 92 --carrier --phones 300000000 --surge 120:140 --late 14400 --repeats \
      --storm mixed --storm-at 0 --hot-at 450 --seconds 150 --frauds 300 --slow s100:1000:50:150,…,s550:4600:50:150

## The first run (276053f1d and the harness): it does not hold
Five sites were cut off at second 100. We did not check the alerts, since the run had collapsed.

| seconds | | active cores: all; shards, codecs, control, links | wire bytes per 1,000 events |
| --- | --- | --- | --- |
| 30 to 60 | 350,000 events a second, and from second 50 ten slow sites | 3.5; 0.75, 0.76, 0.66, 0.61 | 5,800: claims 2,320, their feed 2,350, headers 630, blocks 310, pushes 155 |
| 90 to 100 | a dozen sites of one starved machine were unheard for 3 s at second 76 | **18.4; 14.9**, 0.83, 0.83, 0.96 | 7,700, as pulls rose from 50 to 2,200 a second |
| 120 to 130 | the surge | 14.7; 6.4, **3.3**, 2.0, 1.3 | 3,800 |

Three things gave way, in this order:

1. **A site that goes or returns costs a scan of all keys.** Those scans were 40% of the shards' samples, and some keys then asked all 1,000 sites. Among 1,000 sites one is always going or returning.
2. **A gateway decodes on one thread, and codes again for the standby.** It was full at about two million claims a second. The standby fell behind first. After 21 s of the surge a third of the sites were unheard, and at the end 888.
3. **Claims are four fifths of the bytes** while phones are new, and the feed pays each a second time.

An earlier try had `--roll-call 10:310`, so 1.35 million events a second. It ran on 10 cores until the ten sites became slow, and then collapsed as in the first point. We stopped it, after a profiler that we started in the active team had caused a takeover.
So the standing claims of 300 million phones and the 200 rules were not reached. The two tries and the rehearsal took 92 core-hours.

## The second run: questions
Sites now take a small allowance at once where keys are seldom seen, passes skip the keys that have only standing claims, and a teammate's link has room for all its sites. Does the surge hold, also through a location's loss? And what do 200 rules cost?
