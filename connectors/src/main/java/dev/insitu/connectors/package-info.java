/**
 * Events from Kafka, and alerts to Kafka or a webhook. A {@link ConnectorRunner} runs each {@link
 * Connector}.
 */
package dev.insitu.connectors;
