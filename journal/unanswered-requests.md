# A site that reported on time, but answered nothing, held up all others

## How it showed
A leader that kept its beats and ignored some requests was never left out. In the simulator, matches that lay wholly at two other sites then got no alert:

- With an allowance, a site is pulled for every match. If it gave no answer, or one that promised nothing, every key of the rule waited.
- After a takeover, each key is looked up at every heard site. If one ignored that, no rule raised an alert, not even one that does not cover it.
- If it told a new owner of no allowance, the rules that cover it never had a watermark.
- If it only ignored its replay, that request kept the whole `BulkWindow`, and the other sites' replays stopped.

A site's own bug could do the same. Changing each field of each message that a site sends found nothing that throws, and no unsound record in the alert log.
Found by a test that lets a site's leader lie, written after the review of the code at the start of the round.

## Cause
`StalledSites` judged a site only by its reports. Requests were simply repeated.

## Fix
A site is left out as `unheard` for 30 s when it has owed a lookup, or a pull for a key of which it has said nothing, for 10 s (`UnansweringSites`, `OwedPulls`). Time in which it
sends in bulk or is behind, or in which the coordinator is behind, does not count. A site that keeps up with its beats but stays busy gets two minutes. Pulls for a rule that lags, or is in its first hour and may do so, do not count.
One that has not opened a live rule for 10 s is left out for that rule (`StalledRules`).
A bulk request that an idle site has not answered for 2 s no longer takes room in the window.

## What is still open
A site that answers a pull by claiming a part in the key is waited for without limit, and with it that key's verdict. An honest site does just that with a key that floods, and
may then send nothing for minutes, so a deadline would name healthy sites. A member that is behind with a beat every few seconds escapes the 10 s too. [No fix can end this](what-a-lying-leader-can-do.md).

## Test
`LyingLeaderTest`. Its seeded test changes every field of the real leader's messages, by reflection, and makes up messages of every kind; `-Dseeds=1000` searches further.
`aSiteThatAnswersNoPullOrAnswersInVainIsLeftOut`, `aSiteThatOpensNoRuleIsLeftOutForThem` and `aSiteThatIgnoresSomeScansHoldsUpNoOtherAfterAnOutage` fail without the fix.
`aSiteThatAnswersEachPullWithAClaimIsLeftOut` is expected to fail.

## Cost
A site that has mended stays out for the rest of its 30 s. One that has not holds up its next matches for another 10 s each time that it returns.
