/**
 * The alert log for coordinators without a vote: a voter's {@link MirrorFeed} pushes each entry to
 * the {@link MirrorLog}s of its team.
 */
package dev.insitu.node.replication.mirror;
