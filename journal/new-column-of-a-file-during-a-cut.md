# A file's new column is lost at a cut-off site

**Found by** a tester (a model). A column was added during a cut, and a file with it was sent with `--url`. The rows were saved without it, and were repeats afterwards, so a fraud got no alert.

**Cause.** The sender learns the stream from the site's own members, which can't know of the column. It leaves that out as it does any other that the stream lacks.

**Options.** Setting aside each row with a left-out column while its site is cut off would stop most senders in every cut. Kafka sources keep such fields with the event (`KeptFields`). Batches could too, but that needs a form for them over HTTP, and cells of CSV have no JSON types. That is the design to try.

**Test.** `NewColumnDuringACutTest`, which is expected to fail.
