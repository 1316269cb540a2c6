/**
 * One running process. {@link Node} starts a {@code runtime}, and gives it the role of a {@code
 * site}'s member or of a {@code coordinator}.
 *
 * <p>An event comes in by the modules {@code api} and {@code ingest}, and is made durable by {@code
 * replication}. What is said of it crosses {@code transport}. An alert leaves by {@code api} or
 * {@code connectors}.
 */
package dev.insitu.server;
