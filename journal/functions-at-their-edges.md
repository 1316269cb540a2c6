# Rules that meant something else than their authors did

A tester (a model) wrote rules as users of PostgreSQL and of call records would, and got wrong or no alerts without a word.

## A negative count in `LEFT`

`LEFT(callee, -2)` was empty, so all callees fell into one block. PostgreSQL drops two characters, MySQL gives an empty text, and the standard has no `LEFT`.

| option | what decided |
| --- | --- |
| Take PostgreSQL's meaning | A rule is stored and sent as its text. During a rolling upgrade, two builds would give one event two keys, and archives and hidden columns would differ between members. |
| The same, with a mark in each new version | Every reader of a rule's text would need the mark, and `reference` has only the file. |
| Warn | The wrong alerts would still come. |
| **Refuse it in a text that a user has just written** | Stored rules, a node's starting file and a restore keep the old meaning, so all builds agree. |

We went through the other functions at 0, at negative and huge numbers, at empty texts and outside the basic plane. Two differences from SQL stay, since valid rules rely on them: `7 / 2` is exact, and `_` is no wildcard.
The second now gets a warning where it stands among digits.

## Phone numbers

`E164` is libphonenumber, whose plans decide keys. So its version can change only with a feature level. On one core of an AMD EPYC, a loop over 100,000 different numbers took 7 µs each with a plus, 9 µs without, and 21 µs for a foreign one without.
We had guessed 3 µs. A site asks for an event's key several times, so the last results are remembered. The library reads letters as digits, which would have made an alias a number, so texts with letters are none.

A key in an address used to be put through the rule's functions again. `SUBSTRING` and `CONCAT` would spoil a key that was copied from an alert, so such keys are taken as written.

## Tests that nothing passes

The old warning knew one shape, the two comparisons of a `BETWEEN` on numbers. Now all tests of one expression against constants are tried on the few values at and beside those constants. If any value passes them all, one of those does, so no sound test is doubted.

## Equal times

To judge each window again with its ties broken both ways would tell exactly whether they decided. It costs the square of a busy key's events, and moved times change comparisons on `time`.
So `reference` and backtests only count instants with two events that may be neighbouring steps, and say "may". A backtest sees only the keys that pass its filter.
A tie can cause an alert only under `NOT` or `STRICT`. There the alert shows the spared event among its steps, which needs no new stored field.
