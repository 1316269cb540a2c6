# A real carrier's traffic

The brief's phone calls every 15 s, so one claim covers hundreds of events. A real phone has about a hundred a day, and we had no traffic that showed what that costs at scale.
`sparse` comes nearest, but it visits every phone in every slice, and a site must make the calls of all homes to find its own. That rules out 300 million phones in a field test.

`carrier` goes by seats instead: about a twentieth of a home's indexes are each taken by some caller for a minute, at a fixed distance from that home. A site makes the seats of 24 homes at most, and the work follows the calls.
The price is that one phone's calls can be had only by making its whole home's, and that all phones have the same eight distances. Its shares are our own choice, and are not fitted to any real trace.

## What it costs before any work on it
One seed at 28248c075, in bytes of records for 1,000 events. The total includes the alert log's copies. The slowest of five alerts took 529 ms; they were not held against the reference.

    ./insitu traffic carrier --phones 200000 --sites 400 --minutes 60 --seed 811 --out calls.csv
    ./insitu simulate --rules examples/main-rule.sql --report report.json calls.csv

| | total | of that, claims |
| --- | --- | --- |
| the first hour, from a cold start | 503 | 327 |
| its second half | 315 | 191 |

[Later work](keys-that-are-seldom-seen.md) has the floor, and the fourth day.
