# A webhook's progress and losses were told wrongly

## How it showed

A tester (a model) found it on real processes. A failover repeated a minute of posts to a slow receiver. The status was silent when retention took a refused record, and reported a loss to a new webhook.
Reading showed two more: the next record was posted for a refused one whose offset a restore had left unused, and each repeat that a receiver answered with 409 cost up to 50 s.

## Cause

Progress was noted only between pages. The loss was only logged, and a new connector started at offset 0. A read passes over unused offsets. Each of five refusals was followed by a failure's pause.

## Fix

Progress is noted between posts. A new webhook or topic starts at the oldest record that is kept, and the offset that a read gives is compared.
After a takeover, until the first success, a 409 is tried again without a pause. It does not count as a success, since it may mean anything.

## Cost

A repeat that the receiver always refuses stays set aside, and counts as lag.

## Test

`WebhookTest`.

## Later, with keys side by side

Answers come in waves. A note left after a wave's first, and the next only after the following wave, so a failover repeated up to two waves: 29 records of a receiver that takes a second for each.
Notes now also leave while a record awaits its answer. Those that are on their way at a failover still come again. `SideBySideTest.whatWasAcceptedIsNotedWhileTheNextRecordAwaitsItsAnswer` shows it.
