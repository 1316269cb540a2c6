/**
 * One running process. {@link Node} starts a {@code chassis}, and gives it the role of a {@code
 * site}'s member or of a {@code coordinator}.
 *
 * <p>An event comes in by {@code http}, {@code api} and {@code ingest}, and is made durable by
 * {@code replication}. What is said of it crosses a {@code link}. An alert leaves by {@code api} or
 * {@code connect}.
 */
package dev.insitu.node;
