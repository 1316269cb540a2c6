# An event with a long text held windows that it had no part in

## How it showed

`RejectedEventTest` had it as an expected failure. A push [takes along the values](needless-holds.md) by which other rules reject it, but no text of over 64 characters. While its site was cut off, the event then held those rules' matches.
The same was so if only a rule's fifth unsent column rejected it.

## The options

| option | why not, or why |
| --- | --- |
| Take long texts along | A push of some ten bytes would take hundreds, for the sake of a rare cut. |
| Take them along within a budget of bytes | It passes the test, but a busy site spends any small budget, and then chance decides. |
| Put the rules' names into the push | It changes the site's log, the link, the blocks, the packed keys and the standby's feed. |
| **Name them beside the reports** | Chosen. |

What makes the last cheap is that the word is a fact, and that losing it only brings the old hold back. So it needs no order, no repeat and no place in the site's log.
The leader sends `Rejections` after a report, the gateway logs them with that beat's block, and `KeyTrace` asks for them only about an unheard site's event that lacks a rule's columns.
Rules are named by the digests of their tests, so the word outlasts an edit of a rule's numbers.

## Cost

By the format, one or two bytes for each such event, and for each report about 20 more and 8 for each rule. The log gets a row for each report. The site tests such an event once more.
Nothing is sent under rules that short values decide, such as the examples. A site names at most 16 kB for each report. It needs feature level 17.

## What is left

A rule that is put after the event was sent, a list that is first filled after that, and a word that is lost with its gateway. A site could also name its earlier pushes while it prepares a new rule, but each put would then cost a pass over them. That was not built.

## Test

`RejectedEventTest.soItIsWithLongTexts`, for fifteen pairs of rules, in place of the expected failure. `RejectionRowsTest` has runs of equal events, a restart and the expiry.
