# A rule's status told of the standby, and hid late alerts

## The problem
After two cuts, a tester (a model) saw rules say `lagging` on an idle cluster, in three runs of seven. `Pipeline` ran the `RuleSupervisor` on the standby too, with the real proposer, so the standby logged the age of its own open keys.

A reviewer (a model) found the opposite by reading. A late alert was excused for 7 s after any site had been slow, or had come or gone. Among many sites that is always, so no rule said `lagging` for its late alerts.

## The fix
A standby does not run the supervisor. A late alert now brings the sites that hold a part of its key, and only a disturbance of one of those, since its match was saved, excuses it. A rule with `SETTLE` or `WAIT FOR ALL SITES` needs them all.
That costs a list of sites for each late alert. `TrueStatusTest` has both cases.

We did not find out why keys stayed open at that standby.
