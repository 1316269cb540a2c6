# One scheduler for a site's line

## The problem
At the full size, a site's return [put a neighbour's line 12 s behind](full-size-on-limited-lines.md#the-run), and all alerts waited for that line.
A site answered every pull of up to 64 events at once, however many came. An answer is a report in the site's log, so no beat could pass it.

`NeighbourLineTest` shows this in the simulator. 2,500 keys need 50 light events each from one site, on a line of 1 Mbit/s, while 100 other matches are timed.

## Options
The figures are of that test's returning site, at round trips of 40 and 150 ms. A simulation repeats exactly, so each is one run. None includes pacing by the coordinators.

| option | slowest other alert | last held alert |
| --- | --- | --- |
| answer at once, as before | 8,513 and 9,042 ms | 8.8 and 9.3 s |
| queue all pulls, and wait for a probe's answer after each 16 kB | 723 and 972 ms | 13.7 and 24.7 s |
| **the same, with a window of what the line delivers in 200 ms** | 842 and 1,074 ms | 9.0 and 13.0 s |

These were not built:

| option | why not |
| --- | --- |
| Go by the link's own congestion, as costly pulls did | It shows only once the outbox and the kernel hold up to 80 kB, or 0.6 s of the line. A beat and then a pull would each wait for that. |
| A fixed rate | A site guesses sizes before they are encoded, at two to four times the truth. A safe rate would waste most of a slow line, and nearly all of a fast one. |
| A new acknowledgement, or a class in each pull | A probe already travels behind the reports, and every build answers it. A pull's span already shows whether its window is recent. |

## The design
All pulls wait in the `LineScheduler`, which replaces the queue for costly ones. A repeat of a waiting pull is not answered twice.
Recent windows with few events go first, and have 512 events in each beat even without room. The oldest pulls have a turn with each report that has room, and at least every 2 s.
Lagging rules take turns with the pulls at the same window.

Restatements are not counted in it. Coordinators ask for them in parts of 100 ms, and a snapshot would else keep the window shut for a whole load.

## Cost
A probe and its answer for each half window, and only while work waits. A site that keeps up sends none. At long round trips a backlog takes about 40% longer.
