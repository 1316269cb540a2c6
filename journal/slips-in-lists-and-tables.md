# Four slips with lists and tables went unnoticed

A tester (a model) found them.

**How it showed.** An export that lacked an optional column emptied it, and so silenced the rule that read it. A rule was put on a table that nobody had filled. A list took `'+385989` and `="00115"`. The routes of lists deleted a table's row.

**Cause.** Nothing checked for them.

**Fix.** The upload is refused if its header lacks a column that has values and that a rule reads. JSON lines have no header, and a column whose values are all the default may be meant, so those pass. `rules put` warns of what was never filled. The two marks of spreadsheets are refused, and a number with spaces gets only a warning, since events may have such. The routes of lists refuse to create or change a table.

**Test.** `TablesTest` and `ListFileTest`.
