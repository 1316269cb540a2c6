package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.state.KeyDirectory;
import dev.insitu.coordinator.state.PackedKeys;
import dev.insitu.protocol.ShardUpdate;
import dev.insitu.protocol.Time;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a standby holds of one shard: all that a takeover starts from. */
final class ShardReplica {
  record LaneKey(int lane, String key) {}

  /** By lane. Only a standby in the owner's location has any. */
  final Map<Integer, PackedKeys> copies = new HashMap<>();

  final Map<LaneKey, Long> openFromMs = new LinkedHashMap<>();

  KeyDirectory directory = new KeyDirectory();
  long rescanFromMs = Time.MAX_TIME;

  /** While the owner lists all keys again, the directory that will replace the one in use. */
  private @Nullable KeyDirectory compacted;

  void apply(ShardUpdate update) {
    if (update.kind() == ShardUpdate.Kind.RESET) {
      copies.clear();
      openFromMs.clear();
      directory = new KeyDirectory();
      compacted = null;
    } else if (update.kind() == ShardUpdate.Kind.COMPACTION) {
      compacted = new KeyDirectory();
    }
    directory.addAll(update.directory());
    if (compacted != null) {
      compacted.addAll(update.directory());
      directory = update.complete() ? compacted : directory;
      compacted = update.complete() ? null : compacted;
    }
    for (ShardUpdate.KeyCopy copy : update.copies()) {
      copies.computeIfAbsent(copy.lane(), unused -> new PackedKeys()).put(copy.packed().array());
    }
    for (ShardUpdate.OpenKey open : update.openKeys()) {
      openFromMs.compute(
          new LaneKey(open.lane(), open.key()),
          (key, old) -> open.fromMs() == Time.MAX_TIME ? null : open.fromMs());
    }
    rescanFromMs = update.rescanFromMs();
  }
}
