/**
 * From a request's body to checked events in cluster time. {@link BatchFormat} decodes, and {@link
 * SenderClocks} finds how far the sender's clock is off.
 */
package dev.insitu.ingest;
