# A cut-off site dropped a new column of Kafka's records in silence

## How it showed

A tester (a model) found it on real processes. A stream gained a column during a cut. The site saved records without it, a match was missed, and nothing told of it.

## Cause

A site that is cut off can't tell a new column from an extra field.

## Fix

The source remembers the fields that it leaves out, and reports a loss when one proves to be a column (`ExtraFields`). The values are still lost.

We tried to hold a new field until a coordinator had confirmed the site's streams. That kept the values, but a tester showed that one extra field then stopped a cut-off site's topic, and that late records expired behind it. So it was undone.

## Cost

`insitu status` exits with 3 for ten minutes whenever a stream takes up a field that was left out, even without a cut. A member that takes over does not know what its predecessor left out.

## Test

`KafkaSourceTest.aFieldThatWasLeftOutAndProvesToBeAColumnIsALoss`.
