# One key with long values held up the alerts of all others

## How it showed
After a takeover, a key with events of 7 KB was restated in messages of up to 390 KB. Each took seconds of its site's line, and that site's reports waited behind it. So all alerts were late,
and a new gateway, which had not seen the message announced, named the site as unreachable. Found by the ordeal, seeds 200577000003 and 200077000009.

## Cause
Scans, fetches and the answers to pulls were [bounded by bytes](oversized-messages.md), but only so that a frame could hold them. The limits of 128 to 512 KB suit thousands of call records,
which compress to a fraction of that. Long values may not compress at all.

## Fix
What the columns that are sent take beyond the size of a call record has limits of its own (`LongValues`): 8 KB for a key in a scan, and about 32 KB for a fetch or the answer to a pull. Reports pass between the parts.

Those answers can't end within a millisecond. So a millisecond with more than that is taken back when it is fetched, and its pulls are answered in the slices of `PacedAnswers`, which have the same limit.
Before that, a pattern's alert could even give up waiting for the event that showed one of its steps (seed 200578000003).

## Test
`BoundedMessagesTest.noAnswerOnAWideKeyTakesHalfASecondOfTheLine` and `noAnswerOnAWideMillisecondTakesHalfASecondOfTheLine`.

## Cost
Such a key takes a round trip for every 32 KB, so its own verdict comes later after a takeover. Call records are not affected, nor are long values that no rule reads.
