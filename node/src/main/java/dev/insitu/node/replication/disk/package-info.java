/**
 * A member's files: where they lie, their repair before a start, and the marker that trims them.
 */
package dev.insitu.node.replication.disk;
