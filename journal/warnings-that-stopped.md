# Warnings stopped after 10,000 texts, and after the first header

**Found by** a tester (a model). A rounded number near the end of a file got no warning, nor did a misspelt column of a joined file.

**Cause.** The limit that bounds the comparison of texts with each other also ended the checks of single texts. Only the first header was checked.

**Fix.** Each text is checked by itself, after a quick test that passes plain ones. Each header goes through the same checks.

**Cost.** None that we could measure, but only at the third try. Each row is three runs of 24b0b2c46 and of the fix in turn, on eight cores. `reference` read 3 million rows, a fifth of them with a letter beyond ASCII, and `benchmarks/watch` followed 100,000 rows a second. The host's speed varied between the rows.

| try | `reference`, s: before; after | the follower's µs a row: before; after |
| --- | --- | --- |
| first | 3.8 to 4.4; 4.7 to 6.5 | 8.6 to 11.6; 11.9 to 15.9 |
| any letter passes the quick test, and a changed file is compared more slowly | 6.3 to 7.6; 7.2 to 7.4 | 16.8 to 17.2; 22.3 to 23.6 |
| the compared texts are let go again | 3.8 to 4.5; 4.2 to 4.4 | 9.2 to 11.2; 9.8 to 10.6 |

We had blamed the follower's new checksums. Its profile was flat, but had a third more full collections: we had stopped clearing the 10,000 texts of each column, in a heap of 64 MB.

**Test.** `OneReadingTest`.
