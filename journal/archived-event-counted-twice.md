# An archived event counted twice

## How it showed

In the ordeal's seed 970610010129 with `--apart`, a summary counted 4 events of 3. The probability was right, so we first took it for a flaw of the summary, and then suspected that the engine and the reference disagreed on what is relevant.
Both guesses were wrong. The diary showed that the owner held one event twice, and that rule just happened not to mind. Under a count or a sum, that can be a false alert.

## Cause

Most pushes carry no number. So when a site sends an event again, as an exhibit or with more columns, the owner finds the earlier push by its values.
That push may have had columns that the long rule does not read, such as those by which another rule rejects the event. An archive drops those. The second push still names them, but as missing, so it matched nothing and was added.

The log of sent events goes by values too. It held both forms, and with the site cut off, a new owner listed a pending window at 0.9998 in place of 0.9477.
Another long rule would also have read the lost columns as `NULL`.

## Options

The last serves below feature level 12. From that level on, [each push has its number](events-known-by-their-numbers.md).

| option | why not |
| --- | --- |
| Send no further columns in a long lane | Exhibits need them, and the pushes of the past month have them already. |
| Archive every column that was sent | The row is written before the push. It would not mend existing archives either. |
| Let the site name only the columns that it still has | An owner would still have to match them to the wider push, and both ends would need the upgrade. |
| Give each push its number | It costs bytes for every push, and needs a new format. |
| **The owner compares only the archived columns** | chosen: no rule of the lane reads any other, so two events that agree in those are interchangeable. |

`Lane.lasting` gives those columns. An event of over an hour ago that has no other values is also logged with only those (`Lane.trusted`), so its two forms are two sendings, of which one counts.
Rows that an earlier build has logged stay as they are until they expire.

## Test

`ArchivedEventTest` fails at the alert without the first change, and at the pending window without the second. We did not time the change. It sends nothing more.
