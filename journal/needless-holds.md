# Late seeds, and windows that were held without need

## The problem
About 6% of [new seeds](new-seeds.md) had a late alert, and none had been traced. We took 19. `a` stands for `--apart`.

| cause | seeds | late by | now |
| --- | --- | --- | --- |
| A stand-in held a window for good. | 1620000171a, 950710010017a | 0.3 to 3.2 s | on time |
| An event that came without the rule's columns held it. | 1000049009, 1000049009a, 900710000001a, 900710010036a | 0.4 to 8.3 s | on time |
| So did a violation that was reported for an older rule. | 1730000103 | 5.5 s | on time |
| Such an event came in the site's last report, or the owner had changed since. | 970000007709, 900710000002a, 900710000005a | 0.4 to 44 s | open |
| Each alert of a backlog took a round trip. | 1620000061a | 0.4 s | on time |
| Tiny limits. All are on time with `withUsualLimits`. | 970620001014a, 1022a and 1023a; 970620000023, 070, 071 and 143 | up to 45 s | open |
| One costly key's backlog is evaluated twice, for 2.7 s each. | 900730000108 | 1.6 s | open |

We had expected timers and lost requests. But ten of the twelve with usual limits were matches that waited for a cut-off site with no part in them. Such a wait lasts as long as the cut.

## Stand-ins
An alert takes 4 kB of its key's unlogged events along, and marks stand in for the rest. Those marks name no tests, so they hold every rule with that key. They went on doing so when the log had the events, and could test them.
We had thought of floods, but a few dozen wide events are enough, and a takeover restates that many.

| option | why not, or why |
| --- | --- |
| Test the events when the alert is proposed | It puts a flood's tests on the alert's path. Not built. |
| Ignore a stand-in if the log has events at its ends | The events between them may have been lost with their owner. Not built. |
| **Ignore it once the shard's checkpoint has passed its beat** | No checkpoint passes an unlogged event. The shard's pending keys are then woken. |

A stand-in now has a gap of 999 ms, which tells it from the mark of a statement whose lane was unknown. An older build reads it as before.

## A ceiling of nothing
Nobody can test an event that lacks a rule's columns, but its site has. If the site's ceiling for that key and rule is nothing, it has sent every relevant event in full, and those hold their windows themselves.
So `UnheardEvents` drops the other marks there. The owner must have all of the site's reports up to two beats after the mark, and the rule must not lag at that site.
That costs no byte, and no work for a key of which no unheard site has sent anything.

We first meant to widen the checker's excuse for such events, which covers only those that came under the same key. It is unchanged, so it still reports what is left.

## A round trip for each alert
Under `QUIET`, an evaluation stops at the first hit that lacks an exhibit. It now also asks for the exhibits of the known hits after it. The alerts still go out in order.
A key's 100 late matches of five calls took 9.0 s, and take 0.9 s. With one, two or twenty calls each, or under another plan, they had come within a second anyway, so our first test showed nothing.

## What is left
- An owner that came during the cut knows no ceiling. Nor does a ceiling help if it is above nothing, or if the event came in the site's last second. That matters only if a long text rules the event out, since [other such values go along with it](#lists-choices-and-joins). A push would have to [name the rules that reject it](one-record-of-what-was-sent.md#an-event-that-another-rule-rejects).
- A stand-in never lapses if its site was cut off within about a second of it. On real nodes, a takeover [stretched that to 7 s](promises.md#check-16).
- A key's status can say `pending` for a mark that no longer holds its alerts.
- We tried nothing new for `SlowSiteTest`, `BrokenLinkTest`, `ManyRulesTest` or `RisingAllowanceTest`. The last can't be mended by keeping allowances down during a load, since it demands that one rises.

## Missing values, and rules on several streams
In seed 2000900000005, a rule tests that a later column is not `NULL`. Its match waited for a cut-off site, so that a later hit was alerted in its place.
A push took along numbers and short texts that reject it, but no missing value, which is the cheapest of all. Now it does.

That did not mend the seed, whose event had come as a row of a join, which takes nothing along for other rules. It holds their windows as any event does that came without their columns.
The checker allowed that only between rules on the same rows, and now reads a join's row as the event of its stream.

We expected the same cause in seed 2000800020068, and were wrong. There the event had been sent under another key, before the rule was put. That hold remains, and the checker still reports it.

## Lists, choices and joins
Seed 20960003300007 lost an alert. A site had sent an event whole for a rule of three days, and was then down for two hours. A pattern on two streams had a match elsewhere, whose window had that event.
Only a list ruled it out, and three things kept that answer at the site: no push carried another lane's answers, an exhibit's columns were fixed, and nothing went along for a rule on another row type.

| option | why not, or why |
| --- | --- |
| Give up a doubtful hold just before its window expires | It would cover long texts too. But it gives a verdict on a window with a sent event, which the promise forbids if that event is relevant, and the alert would still be an hour late. Not built. |
| The owner looks the value up in its own copy of the list | It does not know which version the site had when it saved the event. Not built. |
| **`RejectingColumns` works on the stream's event, whatever the row types, and for exhibits too** | Chosen. No format changes. |

- A list's answer goes along only once the list is filled, since the first filling changes earlier answers, and the log would keep the wrong one.
- An archived event has lost those answers, though a restatement still names them. So an old push's missing answers are not believed (`Lane.trusted`).
- An alert's evidence would have shown other rules' lookups. They are taken out when it is proposed.
- A choice goes along as a text does, if it is as short.

Eleven cases of `RejectedEventTest` failed before, and seed 970000007709 is now on time too. The example rules have no list, choice or join, so their pushes are the same.
