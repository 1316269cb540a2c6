# A file's new column was lost at a cut-off site

**Found by** a tester (a model). A column was added during a cut, and a file with it was sent with `--url`. The rows were saved without it, and were repeats afterwards, so a fraud got no alert.

**Cause.** The sender learns the stream from the site's own members, which can't know of the column. It left that out as it did any other that the stream lacks. A sender that reads a pipe has the same trouble with no cut, since it asks only once.

| option | why not, or why |
| --- | --- |
| Set aside each row with an unknown column while the site is cut off | It would stop most senders in every cut. |
| The sender asks before each batch whether the site is in touch | It saves bytes, but two programs then share one decision, and a pipe's outdated stream needs a second fix. |
| The site keeps such cells always | It stores what users have chosen to leave out. |
| Keep them without waiting, unless an answer happens to be fresh | The first batch of every run would be stored so, and would show in a column that is added days later. |
| **The sender passes them on, and the site decides** | Chosen. |

Only the last was built.

**Fix.** A row brings its unknown cells as one JSON object, in the CSV column `@extra` (`ExtraCells`). The site fills the columns that it knows from that, by the rules by which a sender reads a file.
It drops the rest if the coordinators have confirmed its streams within 2 s. Otherwise it saves the object in a hidden column, as it does for [Kafka](new-column-at-a-cut-off-site.md). Cells have no JSON types, so that column has another name, and needs level 17.
A site below that level refuses `@extra`, and the sender goes on without it.

**Cost.** Files without unknown columns pay nothing that we could measure: 300,000 rows took 5.0 to 5.9 s before, and 5.4 s after. With six unknown columns beside four known ones, they took 5.0 to 5.7 s before, and 6.7 to 7.8 s after.
Those are three runs of each `send` in turn, its start included, on three cores that it shared with a cluster of one site. `--rename cell=` spares a column that cost.
The first such batch at a member waits for the coordinators' answer, which takes about two round trips, and 500 ms once in each cut. A member renews that answer half a second ahead, so steady senders never wait.

**What is left.** A kept cell that does not fit its column reads as the `DEFAULT`, where a site that knew the column would have refused the row.

**Tests.** `NewColumnDuringACutTest`, which was expected to fail, and `ExtraCellsTest`. `ModelSite` takes `@extra` as a real site does.
