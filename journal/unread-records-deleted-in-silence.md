# Kafka deleted unread records, and nobody was told

## How it showed

A tester (a model) found it on real processes. The partition had given the site no record before.

## Cause

Such a partition had no bookmark, so the loss looked like a first start.

## Fix

A source saves a bookmark in each partition as soon as it sees it. From then on, what Kafka deletes unread in that topic is a loss. The bookmark moves past it at once, so it is told once.

## Cost

One empty batch for each partition. After an upgrade, a partition that has never given a record can report its old deletions once.

## Test

`KafkaSourceTest.onlyWhatKafkaDeletesAfterTheFirstLook…`.
