# Odd but successful answers held up a webhook

## How it showed

A tester (a model) found it on real processes. A receiver that answered 204 with a length got one alert for ever. One that spoke HTTP/1.0 got about one a pause.

## Cause

The JDK's client throws on the first answer. It also used the other's connection again, and each such failure cost a pause.

## Fix

`WebhookClient` uses Apache's HttpClient. A post whose connection is closed under it is repeated once at once. The status counts, however the body ends.

## Cost

Three more libraries, of about 2 MB. Each answer with a body costs a new connection, since a wrong length would spoil the next answer.

## Test

`WebhookClientTest`.
