# The standby was called warm though stopping the active coordinator stopped all alerts

**Found by** a tester (a model). With one of three voters dead, `standby --wait` exited with 0.

**Cause.** One word answered two questions: whether the work can move to the standby, and whether the alert log outlives the active team. The second counted that team's own voter.

**Fix.** The engine goes on asking the first. Operators get `short_handed` unless most voters are fit without one of the active team. The command, the console, the metric and the Ansible role all read that word. A further state in the enum was our first try, but the engine would have had to treat it as warm everywhere.

**Cost.** The alarm also rings while a voter is down for five minutes. The rig read the same metric, and saw no standby warm after a location's loss, so `insitu_standby_lacks_voter` tells the two apart.

**Test.** `PromotionTest.aStandbyWouldTakeOverOnlyIfTheLogOutlivesTheActiveTeam`.
