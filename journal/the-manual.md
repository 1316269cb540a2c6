# A manual that stands without the journal

## The problem

A release has no journal, but the users' pages linked to it 139 times, often for a fact that only the journal had. The known issues were 61 bullets with 49 such links and few remedies,
and the page on faults repeated half of them in other words. Ten classes of tests were expected to fail without being named on either page. An alarm told its reader to run a command that does not exist.

## Where an open bug is listed

| option | why not, or why |
| --- | --- |
| Generate the page from the tests' `@ExpectedToFail`. | The worst bugs show only on many machines and have no test, and an annotation has no room for a remedy. |
| One page for bugs and for the limits of the fault model. | A reader could no longer tell what may be mended from what never will. |
| **Two pages, and a script that holds both against the tests.** | `tools/check-docs` takes a second. It goes by classes, so it misses a second bug in a class that is named already. |

Only the last was built.

## What trying the entries showed

| entry without a test | outcome |
| --- | --- |
| A new rule is lost after two losses and 2,000 changes. | True. It got a test, and has been mended since. |
| An action says `removed` after a second `put`. | True, for an entry that a rule had added. |
| A slow line holds up all alerts if the site is its gateway's only one. | True: other matches took 3.2 and 5.2 s at delays of 2.5 and 4.5 s, against 1.2 s. Our first test passed, as three sites do not spread evenly over a team of three. It takes four. |
| A costly key waits for a slow site. | Its seed, 110001000741003, is now on time. Seeds drift with the code and nothing has mended the cause, so the entry stays without a test. |

## A newcomer's file

A model that had not yet read the code took a file of logins, with columns `Timestamp` and `Region`, from the README to a live alert.

| what stopped it | mend |
| --- | --- |
| A local cluster's sites could only be `s0`, `s1` and so on, so `send` refused the file's own. | `cluster up --sites` takes names, and `FirstRuleTest` runs the page's files. |
| The message for a missing `site` column named every option but `--rename`. | It names that too. |
| The help listed `reference` under the lab. | It stands with the rules. |
| `yes` is no `BOOLEAN`. | The message was clear, so only the page says so. |

We also wrote a file of events in 67 other ways, as spreadsheets and people do, and a table in 61. None was misread. 17 and 16 were refused, each with its line or its cause.
