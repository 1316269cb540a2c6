# What the fixes since 6c9dd5b cost in bytes

Each bug's own file has its cost. This is their sum, from one run of `insitu simulate` on each version: 400 sites, the three example rules, and 30 minutes of mixed traffic with 8,000 phones.

| | 6c9dd5b | b4f5ffa2 |
| --- | --- | --- |
| record bytes in all | 141,716 | 141,821 |
| upkeep bytes in the eleventh minute | 2,377,294 | 3,172,049 |
| slowest alert | 928 ms | 928 ms |

Upkeep does not grow with the events. At 2 million events a second, the difference would be about 7 bytes for 1,000 events. We have not broken it down, but gateways now
[log how far each site has reported](site-rolled-back.md) in every beat. The simulator does not count the catalogs' signatures, or the marks that sites keep of the alert log.

The later fixes were measured in the same way, on another trace of that kind. Nearly all of the difference is the [marks of sent events](window-is-not-held.md#cost), which pass among the coordinators.

| | b0c3ff98 | 42ddd196 |
| --- | --- | --- |
| record bytes in all | 133,097 | 203,328 |
| upkeep bytes in the eleventh minute | 3,172,643 | 3,210,922 |
| slowest alert | 664 ms | 664 ms |

## At the end

These are record bytes per 1,000 events at 6c1c3827, from one simulated run each: 400 sites, and the last third of 90 minutes. The alerts equalled the reference's, and none took over 0.9 s.
The earlier ranges are from [five or six other seeds](whole-rulebooks.md) of a version before 6c9dd5b. We have not broken the differences down.

| traffic | rules | earlier | at 6c1c3827 |
| --- | --- | --- | --- |
| ordinary | the three examples | 22 to 30 | 30 |
| ordinary | twelve | 86 to 171 | 220 |
| a mixed storm | the main rule | 95 to 114 | 181 |
| sparse keys | the main rule | 262 to 292 | 186 |
