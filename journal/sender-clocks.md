# Correcting senders' clocks

## The problem

A switch whose clock is 5 seconds off puts its calls into the wrong windows, and a pattern that spans
two switches into the wrong order. So a sender may name its clock and give a reading of it with each
request, and the site must save times within 250 ms of the truth. It may be wrong for 5 seconds after
a clock appears or steps, but one delayed request must not spoil the estimate.

There is no round trip to measure. All we get from a request is a *sample*: when it arrived, less
its `Sent-At`. That is the true shift plus a delay, and a delay is never negative. A low sample is
therefore always good news. A high one means that the request was held up or that the clock was set
back, and no single request can say which.

## Options

The first three were only reasoned about, not built.

- **Each request's own sample.** No state, but a request that is held up for 3 seconds moves its
  events by 3 seconds.
- **A moving average or median.** It is biased by the usual delay, where the minimum is biased by the
  least, and it follows a forward step slowly although one sample proves it.
- **The minimum of the last 4 seconds.** Right for a busy sender. For one that was silent for 4
  seconds, the window holds one sample, and this is the first option again. Every sender looks like
  that to a member that has been stopped for a while, or that the sender has just failed over to.
- **Keep the estimate until a rival is proven; the rival is the lowest high sample** (commit
  dc20702). A sample within 100 ms above the estimate confirms it, and a lower one replaces it. After 4
  seconds without confirmation, the rival takes over.
- **The same, but the rival must be seconded** by another sample within 100 ms of it (commit 688bb83).
  This is what we run.

The fourth lost to a request that leaves just before a step and is delayed across it. With a delay of
900 ms and a step of 3 seconds, it took 900 ms for the new shift, and trusted that for 4 more
seconds. `aRequestDelayedAcrossAStepIsNotTakenForTheStep` fails on it and passes now.

We came upon that case by a wrong guess. A property test failed, and this was our explanation. The
real cause was the test, which kept one estimator across its tries. With the test mended, the fourth
option passed 10,000 tries: the flaw that we had reasoned out was real, but too rare for them.

## When nobody can know

If the estimate is over 4 seconds old and the next sample is high, both answers break the promise in
one of the two possible worlds. We answer 503 instead, as senders must already be able to retry. A
retry that agrees with the old estimate shows a delay, and one that agrees with the new sample, 400 ms
or more later, shows a step. The 400 ms are there for the burst of old requests that a network
delivers when it heals: they arrive together, so they can't vouch for each other. A retry that
repeats its `Sent-At` unchanged counts as agreement, or such a sender would be refused forever.

The price is an occasional 503 for a sender that is both rare and on a path whose delay varies by
more than 100 ms.

## Delays of our own making

The guard below first lasted 250 ms after any pause. A member on two cores then needed a second to read what had waited
for ten, and saved 43 batches up to 3.1 s off ([run 6](independent-check.md#run-6)). It now lasts as long as
the pause, up to 4 s. A sender whose offset is known is served meanwhile, so that costs little.

A stopped or starved process leaves requests in the kernel, and they seem to arrive when it wakes.
The clock is read when a request's head is decoded, before its body. The HTTP thread also ticks every
50 ms. A gap of over 150 ms marks what arrives just afterwards as possibly late, and such a
request can neither found an estimate nor challenge one. It is still saved if it agrees with the
estimate or the estimate is fresh, so a collector's pause refuses nothing that a busy sender sends.

Estimates are not replicated, but [the last shift is](misdated-events.md). A member of a site that has not seen a source takes that request's
sample, and a later, faster request corrects it.

## Order

Changing the shift can swap two events that are close in time. So the estimate stays put unless it is
over 15 ms too high, or a step is proven, and it only falls between steps. Across a backward step,
events are stamped early for up to 4 seconds, which [the API](../docs/http-api.md) allows for.

## What was checked

`SenderClocksTest` has each case above, and a simulation: steps of up to 10 seconds either way, a
request every 10 to 1,500 ms, delays of up to 80 ms, and every seventh request held for up to 2
seconds. In 10,000 tries, every request before the step or 5 seconds after it was accepted, with an
error of at most 250 ms.

## A later find

The property test failed once on a fresh seed. A sender with a request every 1.5 s, whose clock was set
back by about 90 ms, hovered at the edge of agreement and got a 503 long after the 5 s. An estimate that
is within 235 ms of the sample is now used even when it is not trusted. In six million cases aimed at such
senders, failures fell from 8,473 to 53. We blamed the rest on unlucky delays. In truth a request from before
the step and one from after it bore the same `Sent-At`, and the second passed for a retry that seconded
the first. A retry no longer seconds anything: 19 failures in three million cases became none.

## A member that has just restarted

After everything was killed, the first batch that a member took was corrected by up to 350 ms too much: its code was cold, the
request waited, and that one sample was all it had. The 5 s of grace don't cover this, since the source is new only to the member.

We could have asked every new source for a second request. That would refuse each one-off `curl` with a `Source`, for which the
first sample is nearly always good. So only a member that found events in its log at its start does it, and only until it has been
correcting batches for 4 s. It believes a source once two samples, 400 ms apart, agree. Samples of one burst are equally late, so
they can't vouch for each other. A sender that repeats its `Sent-At` unchanged offers no second sample, and still gets the first.

A sender whose clock counts seconds looked like one that is decades slow. It was corrected, and its events were saved a thousand times
too close together. A `Sent-At` that is within two days of now when read as seconds or microseconds is now refused.

## Two requests that were held up alike

A random trial failed. Two requests from before a step of 1,452 ms were each delayed by about 1,200 ms, so they made a seconded rival. It won, and was trusted from the later one's arrival,
although hundreds of samples had been far above it since. A rival that wins after more than four such samples in a row now gets no trust, so batches are refused until the next has passed its probation.
Of a million trials with steps of up to 2.5 s, two had failed, and now none.
