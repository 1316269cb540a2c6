package dev.insitu.replication.mirror;

import dev.insitu.protocol.message.Network;
import dev.insitu.replication.ReplicatedLog;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * What either end of mirroring works with.
 *
 * @param replica keeps the tail up to date as it applies entries and loads snapshots
 * @param folder for snapshots that are being sent or fetched
 */
public record MirrorContext(
    ReplicatedLog.Replica replica,
    EntryTail tail,
    Path folder,
    Network network,
    LongSupplier monotonicMs) {

  long nowMs() {
    return monotonicMs.getAsLong();
  }
}
