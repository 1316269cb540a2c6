# Half of a surrogate pair was saved as a question mark

**Found by** a tester (a model). Two callers became one, `Ana ?`.

**Cause.** Without `--rejects`, `send` leaves the check of values to the site. But encoding the batch as UTF-8 had replaced the character by then.

**Fix.** A row with any surrogate is checked by the sender.

**Test.** `OneReadingTest.halfOfASurrogatePairIsAMistake`.
