# A connector never asked for its OAuth token

## How it showed

A tester (a model) found it on real processes. The source failed for ever, unless the node had a Java property that no document named.

## Cause

Kafka 4 uses only the addresses and files that system properties list.

## Fix

`KafkaClients` lists those of the node's own file, unless the operator has set the property.

## Cost

None.

## Test

`KafkaClientsTest.aTokenEndpointInTheSettingsIsAskedForAToken`. No test logs in to a broker with the token.
