/**
 * The alert log for coordinators without a vote. A {@link MirrorLog} follows one voter, whose
 * {@link MirrorFeed} pushes it entries from the {@link EntryTail}. A mirror that the tail can't
 * bring up to date gets a snapshot, from a {@link SnapshotUpload} to a {@link SnapshotDownload}.
 */
package dev.insitu.replication.mirror;
