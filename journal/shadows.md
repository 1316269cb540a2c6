# Shadows

## The problem

A backtest sees an hour. To learn what a change does at night, or over days, it has to run on live traffic without barring anybody. Its alerts must reach no connector, and a program
that reads the alert log as 0.1.0 documented it must notice nothing: no new kind of record, and no hole in the offsets.

## What a shadow is

| option | for | against |
| --- | --- | --- |
| A third state of a lane's member, beside preparing and live | A promotion could flip it, with no second preparation. | Shards, pending windows, alerted ends and the supervisor all go by a rule's name, and order the versions of one name. Each would need the flag. Not built. |
| A reserved ending of the name, such as `_shadow` | Nothing to build. | An existing rule of such a name would lose its alerts. Not built. |
| **Another rule, under a name and a text that no user can write** | Sites and shards needed one line, which lets it lag at any age. It comes back from the sites after a restore, as a shadow. | A promotion prepares the text again, and `QUIET` does not carry over. |

## Where its alerts go

| option | against |
| --- | --- |
| In the alert log, hidden from readers | Offsets would have holes, which 0.1.0 allows only after a restore. A flood from a shadow would push real alerts out of retention, and each reader of the log would have to remember the filter. |
| In new tables of the store | 0.1.0 can't open a store with a further table, and tables are made before the level is known. |
| **A second `RecordLog` on prefixed rows** | Its rows share a table with the state. |

`RecordLog.append` does the routing, so no writer of alerts or gaps can forget it. Search, counts, long polls and event streams came with the class.

Shadows at first [got no revisions](shadows-alert-was-never-revised.md).

## Promotion

A put followed by a deletion is two entries. A coordinator may die between them, and a put may be refused a minute later, when the shadow would be gone. So the log itself ends a shadow
when a version with its text is activated. The call deletes a shadow only if its text was in force already, since nothing is activated then.

None of these alternatives was measured.
