# A cut-off site dropped a new column of Kafka's records

## How it showed

A tester (a model) found it on real processes. A stream gained a column during a cut. The site saved records without it, a match was missed, and nothing told of it.

## Cause

Before it left out a field, the source asked only its own site for the latest catalog.

## Fix

A field that is new waits until a coordinator, after a barrier in its log, has named a catalog that the site has (`ExtraFields`, `CatalogQuestions`). The question is asked after the record was read.
The site stores each field that it leaves out, or a failover during a cut would stop a topic whose records have always had one.

To wait without end would turn all that waits into dead letters after an hour. So a field is given up when an event is 30 minutes old, and the source reports a loss if it later proves to be a column.

## Cost

A new field costs a round trip and up to 250 ms. During a cut it holds up its whole topic. A member that takes over does not know which fields were given up, and so reports no loss.

## Test

`KafkaSourceTest.aNewFieldWaits…`, `aFieldThatWasLeftOutBefore…` and `aLongCut…`.
