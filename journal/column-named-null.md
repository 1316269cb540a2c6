# A new column changed a saved rule

A tester (a model) added a column named `NULL` to a stream whose rule had `ELSE NULL`. After a restart the rule missed its match.

Nodes read a rule's text against the latest streams, and `NULL` is not reserved, so the word now named the column. Reserving it would change the rules of a stream that has such a column already.
So a stream's change is now refused with 409 if any held rule would then be read differently, whatever the word (`CapturedWords`). From feature level 12 the alert log checks that too, in case a rule arrives at the same moment.
It costs two parsings of each rule whose text contains a new column's name.

`RuleMeaningTest` shows it.
