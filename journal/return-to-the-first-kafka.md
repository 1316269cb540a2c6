# A return from a standby Kafka saved all records again

## How it showed

A tester (a model) found it on real processes. A site read a topic, then one of that name in another cluster, and then the first again. All of its records were saved twice, and raised false alerts.

## Cause

A partition had one bookmark, which a topic with another id took over.

## Fix

Each topic id has bookmarks of its own (`TopicBookmarks`). The first keeps the names that earlier releases use. Those releases would not see the others, so they wait for feature level 12.

## Cost

A site never forgets a topic. Each that it has read keeps up to 22 small entries a partition in every checkpoint.

## Test

`KafkaSourceTest.eachOfTwoClustersIsReadOnceHoweverTheyTakeTurns` and `belowLevel12…`.
