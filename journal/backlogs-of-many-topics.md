# A backlog in many Kafka topics killed a site's members

## How it showed

A tester (a model) gave members of 248 MB 30 sources, each with a backlog of 8 MB. Two of three ran out of memory, and the backlog would have met each next leader.

## Cause

Each source fetched up to 8 MB from each broker, and nothing bounded the sum.

## Fix

The sources share a sixteenth of the heap (`FetchShare`), and each divides its part among the brokers that lead its topic. What a source unpacks at a time shrinks with its part.

## Cost

Many sources on a small heap fetch in smaller parts. A broker still sends one batch of a producer whole, however small the limit.

## Test

`KafkaBacklogTest.oneOfManySourcesFetchesItsBacklogInSmallParts`.
