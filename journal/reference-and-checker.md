# The reference, the traffic and the checker

## A reference that is plain and still finishes

The reference must be easy to believe, and must also get through traces of tens of millions of events.
Evaluating every window of the main rule in full was ruled out by arithmetic, not tried: about 10,000
states times 40 events, for each of 14 million windows.

So it has one evaluator, which carries the joint distribution of the aggregates through the events, and
three ways of not running it to the end. Each is a bound, so none can change an answer:

- Running sums give Markov's and Cantelli's bounds without reading the window. They are kept in fixed
  point and rounded up, because doubles that are added and subtracted for hours drift.
- One more event raises a probability by at most its own chance of being relevant, and expiry never
  raises it. A phone last seen at 0.75 needs no new look until its calls add up to 0.05.
- The evaluator first runs with unlikely states dropped. What it dropped is its error bound, and only if
  the threshold lies inside that does it run in full. A lone count uses Berry-Esseen for the same end.

Property tests hold it within 1e-12 of an enumeration, and hold the streaming form against judging
every window. Measured with all three example rules, single runs on a machine busy with other work:

| trace | events | alerts | time |
| --- | --- | --- | --- |
| ordinary, 20,000 phones, 3 hours | 14.6 million | 59 | 113 s |
| storm, the same | 14.6 million | 681 | 243 s |
| hot, 100,000 phones, 30 minutes | 12.1 million | 49 | 95 s |
| simmer, 20,000 phones, 30 minutes | 2.4 million | 5 | 33 s |
| hot with a threshold of 50,000, 6 minutes | 2.5 million | 15 | 22 s |

An independent implementation gave the same alerts on the first four. The guess had been about a
microsecond an event; ordinary traffic takes eight. A profile of the simmer trace showed time spread
over hash lookups and walks of event objects, and the parallel collector did not help (42 s against 42 s
side by side). A packed layout would be faster and harder to believe, so it stays as it is.

## Traffic as a pure function

At full size no machine can hold or even make all events, so each site must make its own. A phone's
calls in a five-second slice depend only on the seed, the phone and the slice. Each habit (staying,
commuting, a fraud, a storm) says how many sites from home it can lead, so a site need only ask the
phones of a few other sites. Two minutes of one of 400 sites with 30 million phones, 525,000 events,
took 1.5 s with the JVM's start. The price: itineraries are regular, as every mover goes to the next sites
by number. Nothing in the engine knows that sites have an order.

## What the checker forgives

Only declared faults excuse anything, and each only what the promises allow. Two choices are lenient. The
cut of a site excuses any window in which it holds an event, even if the others could prove the match alone.
And after an outage of over a minute no deadline is promised, so the checker allows 60 s. Hand-made
histories, each with a planted fault, show that every kind of check can fail.

## The bench measured itself

Against an in-memory stand-in for a site, at 150,000 events a second, the bench reported an
acknowledgement p99 of 192 ms with G1 and 69 ms with ZGC (one run each, side by side). It keeps every
event for the check, and its own pauses were counted as the cluster's. The launcher now gives it ZGC.
Figures at that rate still include some of the bench's own delay.

On two cores the demo's first alerts came 6 to 8 s late while twelve cold JVMs fell behind, and were under
a second later on. The demo now says that it is warming up, and starts its show once sites keep pace.
