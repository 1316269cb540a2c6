# Two alerts that only waiting could change

The long check found the first case, and `RuleReplacement` the second. Both stay open.

## A window that is dated ahead, under a version that is then replaced

An event may be dated a minute ahead, and its match is due within 2 s. The rule may be replaced or deleted between that alert and the window's end. When the alert is due, nothing tells that run from one without a change.

| option | what it breaks |
| --- | --- |
| Hold the alert until its window has ended | the 2 s, for every sender whose clock is fast |
| Date the change after the last alerted end | A delete would take up to a minute. `live_from` would lie in the future, or preparing would take over 60 s. |
| Take the alert back | Records never change. |

We tried the first. The expected failure in `ReplacedRuleTest` then passed, but its alert waited for the 30 s by which it was dated ahead, and two other cases of that class failed.
So the alert stands, and is exact for the version that it names.

## An event that is acknowledged first, and dated later

Sites' clocks [differ a little](cluster-time.md#saves-can-change-their-order). An event can so be acknowledged before an alert's last one, and yet get a `saved_at` after its `as_of`.
The alert is exact as of that instant, which is what is promised: order means that of `saved_at`.

To follow the order of acknowledgements, a site would have to wait out the clocks' tolerance of 250 ms before it answers, which is its whole allowance. Or half of all alerts would wait one more beat, [for which a failover leaves no room](../docs/timing.md).

We tried holding each alert until its `as_of` was 250 ms past its end. The expected failure in `WrongWallClocksTest` then passed, and so did `KillAndCutTest` and `SiteLeaderTest` in the simulator.
We did not keep it: it adds a beat to about half of all alerts, which we did not time on real nodes, and it does nothing for a late event.
