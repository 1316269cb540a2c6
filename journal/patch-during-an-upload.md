# An upload undid a removal of an entry that only its file had

A tester (a model) found it on real processes.

**How it showed.** A `PATCH` removed two phones during an upload, and got 200. The one that the old list lacked was barred afterwards.

**Cause.** A removal that found nothing wrote nothing.

**Fix.** From level 16 it leaves a row, which the commit finds. It still makes no version. [One order](one-order-of-a-lists-changes.md) has the design and its cost.

**Test.** `OneOrderTest`.
