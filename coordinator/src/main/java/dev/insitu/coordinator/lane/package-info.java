/**
 * One lane's keys in one shard. {@link LaneState} applies the statements, and what is undecided
 * stands in one table, {@link Obligations}. After a cold takeover, {@link KeyCoverage} holds a key
 * back until the sites have restated it. The {@link KeyEvictor} keeps it all within the heap.
 */
package dev.insitu.coordinator.lane;
