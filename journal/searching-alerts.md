# Searching a million alerts

## The problem

The log could be read forward by key, rule or time. People want the newest first, a bound on the probability, and a chart, within 200 ms among a million
alerts. A chart, and a bound that nothing meets, must look at every alert, so no index that only narrows a search is enough.

## The options

| option | counting a million | why not |
| --- | --- | --- |
| Decode every record | 1,500 to 1,860 ms | Too slow. It remains as the way to read a block that has no columns yet. |
| Put the probability into the index by rule | not built | One call into RocksDB for each alert, and old rows lack it. |
| Keep columns on the heap | not built | 27 bytes an alert is 540 MB at 20 million, and the heap was made independent of the log on purpose. |
| **Columns for each block of 1,024 records, as one row** | 16 to 22 ms | |

The figures are of `AlertStoreBench`, three runs each, on a busy machine. A million alerts are 27 MB of columns, so the floor is about 5 ms of copying; the rest is decompression and one pass.

Columns are derived, so they are no part of the replicated state. The thread that applies the log writes one block's at each poll, which takes 1.4 ms, and a block without them is read from its
records. So new records, old data and a snapshot from an old node all take the same path, and there is no migration. We first meant to let readers fill
them in, but a reader could then write the columns of a log that a snapshot had just replaced. The rows lie in the term index under a term of their own, and so
retention removes them with no new code.

The key's hash is a column too. The index by key is faster for a rare key (3 ms against 30), but can't be read backward, and takes a call for each alert of a busy one.
One way to search was worth more than that. It grows with the log: expect half a second for 20 million alerts, unless a span of time is given.

## The chart

The span of the matching alerts is not known before the pass. `AlertCounts` starts with periods of a second, and merges them whenever 128 would not do.
Over HTTP, counting all alerts first took 103 ms at the median, against 32 for a filter that selects few. The difference was a map lookup and two divisions for each alert. Neighbours in the log mostly share both, and now reuse them. The figures in the table are from after that change, and the one over HTTP was not taken again.

## Exports

A quoted `"=1+1"` is still a formula to a spreadsheet, and `"+385911234567"` a number. `="…"` shows the exact text, but is itself a formula, and Excel limits its text to 255 characters.
We chose the leading apostrophe, which is visible but never runs. LibreOffice 7.4 read all of `+385…`, `00385…`, `=1+1`, `@SUM(A1)`, `TRUE` and a card's number as text. Excel was not tried.
