/** Finds a running cluster ({@link Target}), and calls its nodes with failover ({@link Nodes}). */
package dev.insitu.cli.client;
