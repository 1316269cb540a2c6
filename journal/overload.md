# When a coordinator has too much to do

Two failures looked alike from outside, since in both a healthy site was named as `unheard` for many seconds.
They had different causes. In each, being slow made more work, so the cluster did not recover by itself.

## Readers crowded out the sites

**The problem.** After all machines had lost power, one site stayed unheard for 23 s
([run 7](independent-check.md#run-7)). We blamed the snapshots that a cold judge must fetch. That guess was wrong.

**How we knew.** We ran the independent recorder against a local cluster, killed every node, and started one site
6 s after the rest. With two cores for each coordinator nothing broke, but a profile had 85% of the judge's core
thread in listing pending windows. With one core the failure came back exactly, with the same lines in the log.

Three readers asked twice a second. Each question was answered in full as it arrived, and was asked again every 600 ms
while it waited. Once an answer took over 170 ms, the queue only grew. The late site's snapshot waited in that
same queue, and as long as the site was missing, the list stayed long.

| option | |
| --- | --- |
| a cache of each key's pending windows | not built: too many things would have to invalidate it |
| a second thread for readers | not built: it needs a copy of the boards, or locks in the core |
| **a line of questions, with a fixed effort in each pass** | 3da7159. A repeat joins its question, and equal pages share one listing. |

Three outages each, old and new in turn, with one core for each coordinator:

| | slowest `/v1/rules` (ms) | the site was named after it was ready (s) | key questions that failed, of about 200 |
| --- | --- | --- | --- |
| fa945af | 7,386, 9,434, 5,254 | 4.8, **over 23**, 2.2 | 58, 153, 40 |
| 3da7159 | 445, 268, 202 | 2.0, 0.7, 1.9 | 2, 0, 0 |

Of the requests for the whole list, 15 to 45 still failed while it was being made, against 67 to 193. A review then found
two bugs of our own making. A heap in place of a stable sort dropped windows between pages, and one page a pass was too
few for many cheap questions. 10efa7a mends both.

## Coordinators took each other for dead

**The problem.** With too few processors, `central` sent up to 26 records for each event, and alerts were a minute late.

**How we knew.** We printed each change of role and each late poll. Processes stalled for 200 to 1,500 ms, which is more than
the 450 ms after which a team takes over. Each new judge then asked every site for a snapshot, which stalled everyone more.

| option | |
| --- | --- |
| longer timeouts, always | not built: the 2 s have no room for them |
| back off after each takeover | not built: once calm, it fades and the cycle starts again |
| adapt to gaps in what distant peers send | not built: a flapping link looks the same, and must be given up quickly |
| slack from a process's own late polls | 1aae210: 1 and 12 takeovers in two trials |
| **and from its teammates' late pulses** | 84d62ba: 0 to 3 in four trials. The link threads can starve while the core does not. |

The idea is that of Lifeguard (Dadgar, Phillips and Currey, 2018): a node that is slow itself should doubt its own suspicions.
Slack begins with a second stall, grows while stalls take a tenth of the time, and is at most 4 s. It travels in pulses.

    export INSITU_NODE_JAVA_OPTIONS="-XX:TieredStopAtLevel=4 -Xmx3g"
    taskset -c 0-9 ./insitu cluster up --dir run --sites 8 --plan central --coordinators 12 --rules examples/main-rule.sql
    taskset -c 0-9 ./insitu bench --dir run --rate 4000 --warm-up 40 --seconds 15 --seed 7400

That is 36 cold JVMs and the load on 8, 10 or 12 cores, side by side on an otherwise quiet machine. The first two rows
were run in turn on the same seeds, and so were the last two.

| commit | runs | takeovers | runs that named a healthy site | slowest alert (s) | bytes per 1,000 events |
| --- | --- | --- | --- | --- | --- |
| 3da7159 | 9 | 65 to 161 | **9** | 18 to 95 | 23,000 to 47,000 |
| 84d62ba's coordinator | 8 | 1 to 5 | 0 | 0.7 to 12.9 | 3,900 to 5,800 |
| 84d62ba | 9 | 1 to 5 | 0 | 2.4 to 11.1 | 4,000 to 4,700 |
| **10efa7a** | 8 | 1 to 3 | 0 | 3.0 to 14.7 | 4,200 to 5,000 |

The first takeover is the cluster's start. Two more runs on 8 cores gave no verdict: one ran out of time while checking,
and we did not keep the other's output. Alerts are still late when there are too few processors.

**The price.** A judge that dies just after stalling is replaced later. After six pauses of half a second it took 0.9 to 2.4 s
on real processes, against 0.4 s. In the simulator, twelve stalls made an alert take 4.4 s. We chose those late alerts
over the wrong ones.

## A site that is slow

A site is unheard until it has caught up, although it is sending. We tried counting it as reachable once it had
answered for 3 s (84d62ba). A reviewer showed in the simulator what that costs on a 1 Mbit/s line:

- After a cut of 39 s, matches that lay wholly at another site took 8.9 to 20.6 s instead of 0.6 s.
- **A revision was lost for good.** The judge took "reachable" to mean "has told all that it saved while away".
  A revision now waits until the site has reported up to its return, which also closes that hole after a takeover.

The two promises conflict while a backlog drains: either the site is named, or everyone waits for it. Since 10efa7a,
alerts wait only for a site that answered again within 3 s, and so was probably never cut off.

A leader that spends over a second on one report, as it may with cold code after a restart, used to look cut off. It now says
from another thread that it is busy (1203061), for up to 2 s a task. A single report that needs over a second of the line still
gets its site named: that took 2,500 keys of 96 characters in one beat.

## What all this cost in bytes

Nothing that we could measure. At four sites on a quiet machine, three runs of each in turn gave 251, 260 and 264 bytes per 1,000 events
at fa945af, and 254, 261 and 261 at 7f94db6. The slowest alerts took 758 and 752 ms.

    ./insitu cluster up --dir run --rules examples/main-rule.sql --sites 4 --bandwidth 1
    ./insitu bench --dir run --warm-up 15 --seconds 30 --frauds 30 --seed 9600
