/**
 * Files of rows as people save them. Start at {@link dev.insitu.ingest.file.EventFile}, the one
 * reader of events and of tables.
 */
package dev.insitu.ingest.file;
