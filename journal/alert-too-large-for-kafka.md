# One large alert stopped the copy to Kafka

## How it showed

An independent tester of the clients found it on real processes. A pattern of 100 steps over a stream of 300 columns raised an alert of 1.4 MB. Kafka refused it each time, so no later alert of any rule reached the topic.

## Cause

Evidence is bounded by the size of its values, but JSON repeats each column's name for each event. A huge key can do the same.

## Fix

The copy of such an alert is abridged to fit, and says so.

## Test

`KafkaSinkTest`.

## Cost

The topic then lacks the columns of that alert's events, and the end of a key of over 1,024 characters. The log keeps both.
