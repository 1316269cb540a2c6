# A backup with a large table could not be restored at all

A tester (a model) found it on real processes.

**How it showed.** A table of 900,000 rows and 41 columns had come from a file of 85 MB. Its restore ended with `the body is too large`, and brought no rule, alert or case back.

**Cause.** The restore wrote each row as JSON with all its columns' names, which passed the 1 GiB of an upload. That refusal ended the command.

**Fix.** It compresses the rows. A list that is refused all the same is reported, makes the exit code 3, and stops nothing else. Rows that take over 1 GiB even compressed are still refused.

**Test.** `ListRestoreTest`.
