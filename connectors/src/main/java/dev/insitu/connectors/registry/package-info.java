/**
 * Avro and Protobuf values of a Kafka source. The {@link SchemaRegistry} turns each into the JSON
 * that a producer could have sent instead, so that one decoder decides what is a valid event.
 */
package dev.insitu.connectors.registry;
