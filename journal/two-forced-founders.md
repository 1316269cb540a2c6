# Two forced members each founded a log

`TwoLogsTest` found it.

**How it showed.** With one member absent and two empty disks, `force-vote` at both left them without a log in 20 of 24 tries.

**Cause.** Each founded a log before it heard of the other's. Neither was on most disks, so neither gave way.

**Fix.** Only the first name among those in contact founds a log, forced or not (`IdentityCheck`).

**Test.** `IdentityCheckTest.ofTwoForcedMembersWithoutALogOnlyOneFoundsOne` and `TwoLogsTest.twoForcedMembersOnEmptyDisksFoundOneLog`.
