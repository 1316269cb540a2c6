/**
 * A member's files. {@link LogStore} holds the entries in a {@link SegmentedLog}, the term and the
 * vote, and the {@link WriteMark} that tells the member's own disk from a copy. The {@link
 * Scrubber} finds entries that have rotted. Nothing here depends on the Raft library.
 */
package dev.insitu.replication.disk;
