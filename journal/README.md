# The journal

One file for each key decision: the problem, the options with their numbers, and what we got wrong.

**The filter**
- [What a match is](match-semantics.md), and how its probability is found.
- [Who holds the slack](who-holds-the-slack.md): allowances, claims, storms, and giving up.
- [Bytes for whole rulebooks](whole-rulebooks.md): ceilings for each rule, under claims that all share.
- [200 rules at one site](many-rules.md), on real processes.
- [Hot keys](hot-keys.md), and [a key that floods](flooding-keys.md).
- [The stall that was no change of lane](changing-lanes.md).

**Bytes on the wire**
- [Teams and the beat](teams-and-takeover.md), [what a standby needed](standbys.md), and [recovery from an empty start](recovery-from-empty.md), which replaced the standbys. [Profiling its takeovers](takeovers-profiled.md) on real machines.
- [The encoding](wire-encoding.md) and [the links](links.md) under it.
- [A fair `central`](one-event-one-record.md), late events, and the workloads that we compare on.
- [Beats as datagrams](datagram-beats.md).
- [Accepting a loss](accepting-a-loss.md): what happens when most of a site's disks are gone.
- [Who votes in the alert log](alert-log-voters.md).
- [The baseline](baseline.md), and [the comparison with Flink](comparison.md).
- [The full size](full-size.md): 400 sites on real machines, and [how such a run is checked](field-test.md).
- [Fifty sites](fifty-sites.md) on the sharded coordinator: bytes, faults and six failures, and [what it can carry](coordinator-capacity.md).

**Keeping data**
- [The replication library](replication-library.md), [the layer on Ratis before it](replication-on-ratis.md), [the libraries' bugs](library-bugs/README.md) and [the vote gate](vote-gate.md).
- [The alert log on disk](alert-store.md), and [how it shares itself in a flood](alert-floods.md).
- [What goes into a site's log](the-sites-log.md).
- [Streams in the log, and a log that goes back in time](streams-and-restored-logs.md).
- [Offsets after a restore, and commands that fail](offsets-after-a-restore.md).
- [Reading batches](ingest.md), and [correcting senders' clocks](sender-clocks.md).
- [What one event and one window may cost](sliding-windows.md), and [refusing work before it is acknowledged](backpressure.md).
- [Cluster time through restarts](cluster-time.md).
- Memory and processor time of [a site](site-memory-and-cpu.md) and of [a coordinator](coordinator-memory.md).

**Alerts on time**
- [Shards and budgets](shards-and-budgets.md): why a costly key delays only itself.
- [Costly verdicts and changes of rules](costly-verdicts-and-rule-changes.md): no evaluation without a budget, and an ordeal that replaces rules.
- [Preparing a rule, and letting it lag](lagging-rules.md).
- [A rule that reaches back to expired events](longer-windows.md).
- [What a deleted rule may cost](retired-rules.md), and the failures that nobody heard of.
- [One source of truth on who is alive](liveness.md).

**Finding bugs**
- [The reference, the traffic and the checker](reference-and-checker.md).
- [Making the simulator fast](simulator-speed.md), and [making it show a takeover that collapses](simulated-takeovers.md).
- [The ordeal](the-ordeal.md) in the simulator, and [faults on real processes](faults-on-real-processes.md).
- [Sites that were wrongly unheard](wrongly-unheard.md), and needless round trips in a recovery.
- [Revisions that wait for a second site](revisions-that-wait.md).
- [What a successor must remember](pending-through-takeovers.md) of a site that is cut off.
- [When a coordinator has too much to do](overload.md): readers, needless takeovers and slow sites.
- [The independent check](independent-check.md), and [a hostile review](review-of-the-cores.md).

**The language**
- [Filters for a larger language](implied-filters.md), from the simple rules that a rule implies.
- [Evidence that shows each step of a pattern](pattern-evidence.md).

**Running it**
- [The console](console.md), [Kafka](kafka-exactly-once.md), and adding and removing [sites](changing-sites.md) and [coordinators](changing-coordinators.md).
- [Slips of operators and senders](slips.md), and [fair shares in the HTTP server](http-fairness.md).
