# A new column appeared in old alerts

A tester (a model) added a column to the narrower of a rule's two streams. A record that had been served before then showed it, as `null`.

A row of a join has as many places for each stream as the widest has columns, and a record is shown with the latest streams. So an empty place became the new column.
An alert's rows are now cut after their own stream's last column (`Join.trimmed`), which makes them smaller. The alerts that 0.4.0 has logged do not tell where that is, and still gain such a `null`.
Such a row has the same bytes whether the column came later, or was there and had no value, and streams keep no dates of their columns. So hiding the one would hide the other.

From feature level 15 the log notes how wide a stream was before its next change, and older alerts are cut to that when they are shown (`EarlierWidths`). So no further column appears in them. One that has appeared stays.

`JoinedEvidenceTest` shows both kinds of row.
