# One reader for users' files

## The problem

Sites, traces, `send` and `rules test` each had their own reader of headers or values, and they disagreed. `reference` took texts, digits and outcomes that sites refuse.
It ignored `Country` where `send` stopped, so an optional column silently got its default. `202701040900` was read as milliseconds, which squeezed days into one window.
`send` dated a file by its arrival if its times were in `start_stamp`, and saved a file again in every run. Jackson reads a YAML alias as the alias's name, so a test with `events: *pair` ran no event, and passed.

## Values and layout

`RowReader` is now the one reader of values, and `EventFile` the one reader of files. We rewrote one trace in 76 ways, as people and spreadsheets save them:

| | the release | now |
| --- | --- | --- |
| the same result | 38 | 48 |
| another result, without a word | 4 | 0 |
| another result, with a warning | 0 | 4 |
| refused | 28 | 18 |
| changed on purpose | 6 | 6 |

Of the release's refusals, nine said only that the header had no column `time`. Those that remain name the line, and the value if one is at fault, such as `$1200.00`.
The four warnings are for texts such as `Sale` beside `sale`. We don't fold those: a site would not, and `reference` must agree with it.

The same forms through `send` and over HTTP showed one more silent difference. A program that quotes every cell writes a missing text as `""`, which is by contract an empty text.
Commands now warn of that too. A site keeps to RFC 4180 and exact names, and refuses the other forms with their line.

| time, in three alternating runs on three shared cores | the release | now |
| --- | --- | --- |
| `reference` on 2 million calls, with a rule that reads none | 2.4 to 2.7 s | 2.7 to 3.0 s |
| a site's decoding of one call in CSV | 207 to 228 ns | 217 to 263 ns |
| the same in JSON | 454 to 699 ns | 436 to 533 ns |

We first meant only to name a semicolon or a title row in the message. Reading them took one rule, which is that the header is the row and the separator that name the most expected columns.
It brought a new way to misread, since `1.250` between semicolons may mean 1250, so that form is refused. Compact dates are refused and not guessed, because `270104090000` is also a valid number of milliseconds. `--time-format` reads them.

Tests are read from SnakeYAML's node tree. Its constructed objects would have resolved aliases too, but turn the key `0012` into 10 and `NO` into false.

## Sending a file twice

| key of a batch | the same file again | a bad row mended | the file has grown | a batch that went in parts |
| --- | --- | --- | --- | --- |
| random, as before | twice | twice | twice | twice |
| digest of its body | once, but equal batches in one file are lost | once | last batch twice | twice |
| digest of the file up to its end | once | other sites' batches twice | last batch twice | twice, or 422 |
| **digest of its site's rows up to its first** | once | once | once | once |

The table is by reasoning; only the last was built, and `RunningClusterTest` tries it. All batches that start at one row share a key, whatever their length. The site answers another length with 422, which now tells the `count` that it has.
`send` repeats just so many rows, which the site confirms by their digest, and goes on after them. If they differ too, it is another file with the same beginning, and gets the next variant of the key.

## A sum with refunds

Sites used to refuse an event that any rule would sum as a negative amount. So one analyst's rule made senders drop whole batches, for all rules.
The evaluators already counted such an amount as 0, for events that were cached before the rule. Removing the check left only the reference to change, and took a test of every negative value against every sum out of ingest.

## Reading once

With a rule that costs nothing, `reference` had become twice as slow as 0.1.0. A fifth went on a first pass that checked the order, and an eighth on looking for slips among 8,000 callers.
It now takes a file to be in order if its first 10,000 rows are, holds its alerts back, and starts again if a later row goes back. Checking the order on a second thread would have kept the early output, for more code.

These are seconds for 2.9 million calls of a storm, on three cores of a busy machine.

| version | a rule that costs nothing | the example rules |
| --- | --- | --- |
| 0.1.0 | 3.0, 3.2, 3.7 | 23.8, 24.0, 24.5 |
| 0.3.0 | 6.5, 6.6, 7.4 | 28.9, 29.3, 29.8 |
| one pass, matching beside the reading, and no search for slips among many names after 100,000 rows | 4.5, 4.9 | 24.3 |
| that, texts not packed as numerals, and only the named command set up | 3.4, 3.9, 4.3 | 23.2, 23.6, 25.1 |

The last of those changes alone takes a file of 99 rows from 1.0 to 0.7 s.
