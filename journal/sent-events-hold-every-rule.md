# A sent event holds the windows of every rule

[The log now keeps the events themselves](one-record-of-what-was-sent.md), in place of the marks that this entry describes.

## The problem
[Three cases were left](marks-of-another-where.md#what-is-left) in which an alert went out although its window held an event that a cut-off site had sent:
the event lacked a column that the rule reads, it was sent for a rule with another key, or the rule's key was new and the event's owner was lost.
All had one cause. An event was marked only for the rules of its own lane that could test it.

## The decision
An event holds a window unless it is known to be irrelevant, and it holds another key's if it came with that column. The owner decides that when it marks the event (`MarkTarget`):

- It marks the event for every rule of the stream whose key it can work out, in any lane.
- If a column is missing, it tests the parts of the `WHERE` or of each step that it can (`PartialTest`). Only a part that fails spares the mark.
- It also marks the event under up to four `TEXT` columns by which no rule is partitioned. Such a mark counts only for a rule that comes later, at an owner that never had the site's events.
- Under the `central` plan each rule is sent all its events, so an event is marked only for those that it was sent for.

The marks have their rules' own digests, so the log's check of an alert covers them, and no format changes. Testing other lanes' events at each evaluation is gone.

## The options
| option | why not |
| --- | --- |
| Let any mark on the key hold every rule | A reader can't tell an event that was tested and rejected from one that was never tested. |
| One mark that names the columns which the event came with | It is cheaper under many rules, but needs a second kind of mark, and the log could not check it. |
| Mark whenever a column is missing, with no partial test | Nearly every push of a storm lacks `abroad`, so the marks would double, and `probe_then_pump` would wait for calls that their duration rules out. |
| Log the events themselves | It would serve any later key, but it is another design for takeovers. |

## What it costs
In minutes 28 to 32 of a `mixed` storm under the example rules, the log gets 12.3 bytes for each pushed event, where it got 11.6. Few pushes then carry the callee.
We did not measure the storm's first window, where a quarter do, nor a large rulebook, where an event with few columns may be marked for most rules.
The marks' window in the log is now twice as large.

A match can now wait for a site whose sent event turns out to be irrelevant. One case of `SentEventHoldsItsWindowTest` expected an alert there, and now expects the wait.

Our first version also marked across lanes under `central`. That logged 4.4 marks for an event where 3 do, and `ReplayTest` caught it.

## What is left
**An event whose key no living coordinator knows.** It came without the key's columns. Or it was lost with its owner before a rule came whose key is an expression, a number, a longer text or a fifth column.
Take two runs that differ only in that value. In one it is the key of a match at the other sites, and in the other it is not. The log and all living nodes are the same in both,
and promise 2 demands the alert in the second. So it goes out in the first too, and is revised. Logging whole events would narrow this to the columns that were never sent.

We tried pushing every event with all of its columns, and `SentEventHoldsItsWindowTest.soDoesOneThatWasSentWithoutTheRulesKey` then passed.
We did not keep it, since columns that no rule reads would leave their site with every push. We did not measure the bytes.

**A violation** has no values. It holds its own rule, and those whose text proves that they read all such events.
