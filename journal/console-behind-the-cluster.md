# The console showed old or partial facts in seven places

**Found by** a tester (a model).

| it showed | cause | fix |
| --- | --- | --- |
| a conflict with the user's own shadow | The card is polled, and a shadow ends by itself. | Promoting asks again, and a shadow that is gone is no conflict. |
| only the failures among a table's uploads | The newest notice was out of sight. | It is scrolled to, and replaces the last. |
| "clear" with no word of a rule's alert | Only the key's ten newest alerts were read. | Other rules are asked for theirs. |
| no notice on page 2 of a critical case | Only that page was compared. | The first is too. |
| no cost of a shadow | It was looked up under its rule's name. | Under its own. |
| no menu at 390 px | It shared its row. | It has the row. |
| other digits of a table's decimal, and no offer for a number with spaces | Doubles, and an offer that only one page had. | The digits as sent, and one offer for three pages. |

**Test.** `ConsoleTruthTest` has a case for each.
