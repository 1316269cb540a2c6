# Ceilings from a rule that had ended

`SiteOrdeal` found it: with [the weightless step](ceilings-after-a-catch-up.md) mended, 3 of 665 seeds still failed. A long rule [copies the claims](inherited-claims.md) of one that is no stricter, and that giver only had to *read* the newest event's time.
A retired rule reads two minutes past its end, but keeps no ceiling for what was saved after it. So a rule that was deleted and put again within two minutes lost the events in between.
No release had this. The giver must now end after the newest event. Otherwise the usual rescan runs. With both fixes, 3,667 new seeds passed.

That rescan reads the archive, at 3.5 µs an event.

`JoiningRuleTest.aLongRuleThatIsPutAgainCountsTheEventsSinceItsDeletion` loses its alert without the fix. `LongLaneWorkTest` shows it at one site.
