# An alarm for stopped detection

## The problem

`InsituNobodyJudges` asked only whether some coordinator calls itself active. By the code, that stays true if no site is heard, if one owner of shards is stuck, or if the core thread hangs, since its gauges then keep their last values.

## The choice

More alarms, one for each cause, would miss the next cause. A planted event that must raise an alert would prove the most, but puts false calls into customers' streams and costs wire bytes.

So each coordinator states the share of the keys that it is judging, and the alarm fires unless the shares add up to 1. A statement expires after 10 s, at the time of the scrape. Silence of any kind then counts as stopped.
`IdentityTest` cuts off all sites under a real Prometheus, and sees the alarm fire and end.

## Counts by rule

Counting at the owner would count what it proposes, of which the log drops repeats. Counts in the log's state would change its rows. So every coordinator counts what its log appends once it has caught up.
One that was cut off counts late, so the dashboard takes the median. The dashboard's queries run against Prometheus in the test, but it has not been opened in Grafana.
