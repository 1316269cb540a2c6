# A record that the webhook always refuses held up all others

It was found by the review of commit 6c9dd5b.

## How it showed

By reading: a receiver that answered 400 to one alert never got a later one.

## Cause

Every failure was taken for an outage, and the same record was posted again.

## Fix

Dropping the record would lose an alert, and all of them while a receiver is broken. So after five answers in a row that blame the record (400, 409, 413 or 422), it is set aside and later ones go on.
It is posted again until it is accepted. The offsets that are set aside are noted in the coordinators' log with the progress, so they outlive a failover. After any failure they are tried first,
so a receiver that refused everything for a while gets it in order.

A review found that a receiver which was mended in the midst of these tries got the earlier records after all the others. Now the first success starts the tries over, so at most one record is early.
That one can't be avoided: only a later record can show whether the fault is the receiver's or the earlier record's.

## Test

`WebhookTest`.

## Cost

`Command.Posted` holds a list of offsets. The receiver still gets every record in order, but may accept a refused one after later ones. A record that always gets a 5xx still holds up the others, since that answer says that the receiver is at fault.
