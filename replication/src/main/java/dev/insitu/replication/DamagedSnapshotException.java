package dev.insitu.replication;

import dev.insitu.replication.disk.DamagedFileException;
import java.io.IOException;

/** A member can't start until it has another's snapshot in place of its own. */
final class DamagedSnapshotException extends IOException {
  DamagedSnapshotException(DamagedFileException damage) {
    super(
        damage.getMessage()
            + ". This node waits until another voter has sent it a sound snapshot. If none has"
            + " one, put back a copy of this node's data folder, or empty it");
  }
}
