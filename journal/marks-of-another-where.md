# A rule whose WHERE was changed during a cut alerted a held window

[The log now keeps the events themselves](one-record-of-what-was-sent.md), in place of the marks that this entry describes.

## How it showed
A site had sent an event, and was cut off as the shard changed its owner. The rule was then put with `duration >= 500` for `duration >= 600`.
It alerted a window that held that event, with the site `unheard`, where it should have been pending. It was found by an independent tester, on real processes.

## Cause
[Marks](window-is-not-held.md) are kept by the tests that made an event relevant. An owner tests the events that it has for each new version, but after a takeover it has only the marks.
So a version with other tests, or a new rule, found none.

## Fix
A rule now also reads the marks that other tests have left on the same stream and key, for the time before it came (`RecoveredEvents.inheritedMarks`). It weighs them in this order:

1. If the owner or the log provably has all the events of a mark, with the columns that the rule reads, the events decide.
2. If the two texts prove that the rule reads all such events, or none, that decides (`Overlap`).
3. Otherwise nobody can know. The mark then counts if its site has not been heard since the rule became live, because a late answer is better than a wrong one.

The log's own check of an alert still uses only the rule's marks, since it does not have the events that an owner may have.

## What the first fix got wrong
An independent tester broke it in three ways, on real processes. The first two alerted a held window, and the third held a match without cause.

| how it showed | cause | fix |
| --- | --- | --- |
| Two sent events had one instant, and the new rule read only one. | The successor counts one logged event for each site and instant, and dropped the mark for that one. | Every logged event is tested, and one that the rule reads leaves a mark of its own. |
| An alert of another rule showed the first and last event of a mark, but not the one between. | A mark was taken as known if its ends were. | Evidence no longer stands for a mark. Nor do logged events if they are so many that some were left out, or events of which one lacks a column that the rule reads. |
| A new rule with another `AT SITES` waited for an event that it rejects. | It is in another lane, and looked for the old rule's text and events only in its own. | It finds the lane that made the mark, and uses its text and the events that the owner holds there. |

## A mark gives way only to a proof
After that, a mark still counted as known if events were known at both of its ends. That alerted a held window in five more ways, all in the simulator.
An independent tester found the first three, and a review the others.

| how it showed | what was missing between the ends |
| --- | --- |
| A key's events were on disk. | The log gets only a sample of such a key. |
| Two sites were cut off, and the one with a flood returned. | The log had a sample for both, which no longer looked like one. |
| The edit also made the window longer. | The log had only the old window's events. |
| A late event came between two cuts. | The log had only the events of the first cut. |
| An event came behind a lost report. | It leaves a mark, but is in no state. |

Now the events decide only in two cases, and otherwise the mark holds its windows.

- **The owner has them all** (`RecoveredEvents.unseenOf`). The site has restated the key, nothing of the span was evicted or is on disk, and nothing has come out of turn.
  Nor does a claim lie over the span, as a violation that was never pulled would.
- **The log has them all** (`isLogged`). An owner that has them all logs each with a proof: how many there are of its instant, and how far back there is no other.
  A reader follows these from the end of the mark to its beginning, so it notices any event that was left out or lost. The proofs lapse when the site closes a later beat,
  and the owner withdraws them if a statement comes out of turn or trails the loss.

Counting the events in the mark itself was no option. Events are marked again at each replay, and one inside a mark is not written at all.

## A rule with another key
Marks name only the key that an event was sent under, so a new rule with another `PARTITION BY` found none, and alerted the window. An independent tester showed that.
A review found two relatives, in which the rule came before the cut and the site had no reason to send the event again: the rule was at other sites, or the key had over 4,096 events, of which only some were tested.

When a rule with new tests or a new key comes, every shard now tests the earlier events of the same stream for it, and marks those that it reads under its own key (`EarlierEventMarker`).
It takes them from all its lanes, from the events that the log has of lost sites, and, while a site is unheard, from the evidence of alerts. The marks reach the owner of the new key through the log.
The rule stays `preparing` until the coordinator that activates it has finished, within the usual 60 s. Its teammates do the same work at the same time, but are not waited for.

## An edit that is taken back
A rule was edited to other sites, or to fewer columns, and its first text was put again during a cut. It alerted a window with events that had been sent for the second version. An independent tester showed that on real processes.
The retired first version was still in the lane, so the third seemed to have been there all along, and read no other marks. The same happened after an edit of the key, and to a rule that was deleted and put again.

A rule now counts as having come with the *unbroken* run of members that have its tests (`Lane.starterOf`). That decides both which marks it inherits, and whether the earlier events are tested for it.

## An event that was sent for another rule
With no edit at all, an event that had been sent for one rule did not hold the window of another with the same key, if that rule was at other sites or read another column. The same tester showed that.
Marks are made only for the rules of the lane that an event comes to, and only if it has their columns.

While a site is unheard, a rule now also waits for the events of other rules with its key that it *provably* reads, however long it has run (`RecoveredEvents.sharedMarks`):
either the two texts prove it, or the owner or the log has the event in another lane, with the rule's columns, and it passes the tests.
Nothing is added while all sites are heard. Nothing changes for rules that share a lane and of which neither implies the other.

## Test
`SentEventHoldsItsWindowTest.soDoesOneWhoseWhereIsEditedDuringTheCut` and the two tests after it. The next one checks that no window is held without cause. `OverlapTest` has the proofs.
The tests from `anEditedWhereTestsBothEventsOfOneInstant` to `aNewRuleAtOtherSitesWaitsOnlyForEventsThatItMayRead` are for the later fixes, and those with `anEditedWhere…Waits` in their names for the proofs.
`aNewRuleWithAnotherKeyWaitsJustForTheSentEventsOfThatKey` and `aRuleThatCameBeforeTheCutWaitsForAnEventThatWasNotSentAgain` are for the earlier events.
`anEditThatIsTakenBackDuringTheCutWaitsForWhatWasSentMeanwhile` and the two tests after it are for the last two sections.

## Cost
In the third case a match can wait for a cut-off site whose sent event the new rule would reject. That case includes an event that a successor knows only as evidence, or only from the log of another lane. The digest in a mark is made differently, which is part of data format 7.
A match also waits where the proof fails although the rule rejects every event: for a key on disk, a key with 1,024 logged events, or a site with a claim on the key.
A logged event takes up to 15 bytes more, and is written again at each cut. That is data format 8 and link version 16.
While a site is unheard, a rule whose windows reach back before its put scans a key's marks once for each evaluation.
A rule with new tests or a new key costs one pass over the events that the owners hold, and a mark for each that it reads. The pass is made again after a takeover within its first window.
While a site is unheard, a rule also scans a key's marks for each evaluation if another rule with its key implies it, or is at other sites. It then tests up to 1,024 of the key's events in each other lane.

## Comparing the rules made alerts late
Another tester found that the fix for events of other rules made alerts up to 16 s late after a cut, under 30 rules with one key and a list of 1,000 values each. Each of the 64 shards compared every pair of those rules by itself.
The shards now share the results (`Overlaps`), and with over 16 rules only those are compared that have marks on the key. `ManyListsInACutTest` counts the memory that is allocated, which was over four times as much during the cut as before it, and is now under twice as much. In the tester's case no alert now took over 0.6 s.
The cost is up to 5 MB of heap, and with that many rules one scan of the key's marks for each evaluation during a cut.

The same tester saw an edit that was taken back during a cut hold a match for an event which had come without one of the rule's columns. That is the third case above, and a cost of counting such a rule as new.

## What is left
[A later change](sent-events-hold-every-rule.md) closed most of this.

**An event whose value for the new key is nowhere.** If the owner was lost together with the site, before the rule came, and no alert shows the event, only its mark is left.
`soDoesANewRuleWithAnotherKey` shows that, and is expected to fail. The same goes for an event that was sent without that column,
and, after any takeover, for one that the log was not given: it gets only the old rule's last window, and only a sample of a flood.
A random search of about 360 simulated edits, cuts, floods and takeovers found five alerts on a sent event, all of this kind.

Take two runs that differ only in that value. In one it is the key of a match at the other sites, and in the other it is not. The log and all living nodes are the same in both, so they do the same in both.
Promise 2 demands the alert in the second run, so it goes out in the first too, with the site `unheard`, and is revised. These ways round that were weighed, and not built:

| option | why not |
| --- | --- |
| Let any mark of the stream hold all keys of the new rule | A busy site always has one. The rule would raise no alert for a whole window, against promise 2. |
| Log every sent event, or mark it under each of its columns | Every cluster would pay for it with each event, several times what marks cost now. A key can be any expression, and most events are sent without the other columns. |

**An event that can't be tested, at a site that has been heard with the rule in force.** It came without a column that the rule reads, was only named as a violation, was evicted, or is one of more than 65,536 of its key.
Its mark of the third kind stops counting. The site has then tested the event itself, and either rejected it or kept it under its ceiling, as it does any event that was never sent.
To let the mark count would hold, at any cut in the rule's first window, each key that the site had sent for some other rule.
`aRuleThatCameBeforeTheCutWaitsForAnEventThatWasSentWithoutItsColumn` shows it, and is expected to fail.

**An event that was sent for another long-standing rule, where nothing proves that this one reads it.** The texts don't tell, and the event came without one of this rule's columns,
was only named as a violation, is in a flood or on disk, or was lost with its owner. The window is then not known to hold it, and its match is alerted, as promise 2 demands.

**Two long-standing rules with different keys.** An event that is sent for one is not marked under the other's key, even if it has that column and all that the other reads. It was found by a review.
The other rule can alert that window with the site `unheard`, and is revised. `anEventThatWasSentForARuleWithAnotherKeyHoldsALongStandingRule` shows it, and is expected to fail.
The other key belongs to another shard, which can't look the event up during a cut. So each event would have to be tested for every lane of its stream as it comes, and marked under each key.
That was not built, because every cluster with two keys would pay for it all the time. An event that was sent without the other key's column is not known to be in that window at all.
