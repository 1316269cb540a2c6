# A transfer changed the expiries of the version in use

A tester (a model) found it in two ways. A site that was cut off while a file's expiries were arriving kept an expired bar, and raised a false alert. And 20,000 bars that had expired during a cut were in force again for a while when it ended.

## Cause

A site had one set of expiries for a list, and each part of a transfer changed it at once. The version in use stays until the transfer is complete. So an upload's first part dropped that version's expiries, and the removal of an entry made it lasting there.

## Fix

From feature level 16 a gateway marks the parts that complete no version, and their expiries count only when one does. An upload's go to a table of their own, which then takes the place of the last.

Edits could be staged too, but completing a transfer of millions would then be one long task. So they are written at once, and a second table keeps what they have replaced. The version in use reads that first, and completing a transfer only drops it.
A copy of the list and a page for a recovery now give the expiries of their own version too.

## Cost and test

An edit in a transfer of several parts is written twice. `SiteListsTest` mixes such transfers with copies against a plain map, and has the upload. `ListExpiriesTest` has the end of a cut.
