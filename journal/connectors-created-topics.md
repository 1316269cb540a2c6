# Connectors created the topics that they lacked

## How it showed

A tester (a model) found it on real processes. A source with a misspelt topic looked well for ever.

## Cause

Kafka's clients ask a broker to create any topic that they look up.

## Fix

Consumers have a setting against that. Producers get metadata that asks without it (`ExistingTopicsMetadata`), since a check before each send would miss a topic that is deleted later.

## Cost

An installation that relied on it must create its dead-letter topic.

## Test

`KafkaSourceTest.noTopicIsCreatedEvenIfTheBrokerWould`.
