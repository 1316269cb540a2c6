# A cut-off site dropped a new column of Kafka's records

## How it showed

A tester (a model) found it on real processes. A stream gained a column during a cut, and producers then filled it. The site saved their records without it, and a match was missed.

## Cause

A site that is cut off can't tell a new column from an extra field.

## Fix

Unless a voter has lately confirmed the site's catalog, after a barrier in its log (`CatalogQuestions`), the source saves each event's extra fields as JSON in a last column that no reader sees (`KeptFields`).
A batch names its own columns, so the log's format is the same. When the site hears of a column, `StreamVersions` fills it from there. Nothing waits, and a failover loses nothing.

We first tried to hold such records in Kafka. One extra field then stopped a cut-off site's topic, and late records expired behind it.
The first fix trusted an answer for 5 s, and kept 2,048 characters. Now an answer holds only for the 2 s by which the reply to a change of a stream is delayed, so no record that is fetched after that reply loses a value.
To keep the fields always would need no question, but would store what users have chosen to leave out.

## Cost

While records have extra fields, a source asks the voters every 2 s and waits for the first answer, for 500 ms at most. During a cut each event also takes the room of its extra fields, and is read by the slower path for older versions of a stream.
An event that was saved during the cut, but before the column was added, has its value instead of the `DEFAULT`. The module `site` now depends on `ingest`.

## What is left

A value that does not fit its column, which a site that knew the column would have refused, reads as the `DEFAULT`.
The source reports that by the field's latest value, unless another member has taken over.

## Test

`KeptFieldsTest`, and `KafkaSourceTest.aCutOffSiteGoesOnSavingAndKeepsAFieldThatItHasLeftOutBefore`.
