# An alert that the webhook had set aside showed in no metric

## How it showed
An independent tester found it on real processes. The receiver answered 422 to one alert. Half a minute later that was still undelivered, but the connector's lag was 0.16 s and `insitu status` exited with 0.

## Cause
The lag was taken from the connector's place in the log, which had passed the record.

## Fix
The oldest record that is set aside now counts for the lag.

## Test
`WebhookTest.aRecordThatIsSetAsideCountsForTheLagUntilItIsAccepted`.

## Cost
`insitu status` fails, and the example alarm fires, until the receiver accepts the record or retention removes it.
