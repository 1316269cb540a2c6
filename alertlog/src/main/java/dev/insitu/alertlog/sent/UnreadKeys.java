package dev.insitu.alertlog.sent;

import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.rules.KeyedHash;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys that left-out sites have sent in the last blocks. It clears nearly every alert without a
 * read of the store. Reading the blocks after each alert's fence takes longer as the log falls
 * behind, so a log that did would never catch up. Only the log's thread uses this.
 */
final class UnreadKeys {
  /** A watch ends when it has grown by so many keys. The next begins at a later position. */
  private static final int MOST_ADDED_KEYS = 1024;

  /** One site's keys under one keying, in all blocks after a position. */
  private static final class Watch {
    final Keying keying;
    final long afterPosition;
    final Long2LongOpenHashMap lastPositionByHash = new Long2LongOpenHashMap();
    long lastOfAnyKey;
    int mostKeys;

    Watch(Keying keying, long afterPosition) {
      this.keying = keying;
      this.afterPosition = afterPosition;
    }

    void add(long position, Block block) {
      keying.forEachKey(
          block, key -> lastPositionByHash.mergeLong(KeyedHash.of(key), position, Math::max));
      if (block.marks().stream().anyMatch(Keying::isOfAnyKey)) {
        lastOfAnyKey = Math.max(lastOfAnyKey, position);
      }
    }
  }

  private final SentLog log;
  private final Map<String, List<Watch>> bySite = new HashMap<>();

  UnreadKeys(SentLog log) {
    this.log = log;
  }

  /** False only if no block after the position tells of this key at this site. */
  boolean mayHave(String site, Keying keying, String key, long afterPosition) {
    List<Watch> watches = bySite.computeIfAbsent(site, unused -> new ArrayList<>(1));
    Watch watch = watches.stream().filter(it -> it.keying.isSameAs(keying)).findAny().orElse(null);
    if (watch == null || watch.afterPosition > afterPosition) {
      watches.remove(watch);
      watch = begin(site, keying, afterPosition);
      watches.add(watch);
    }
    return Math.max(watch.lastOfAnyKey, watch.lastPositionByHash.get(KeyedHash.of(key)))
        > afterPosition;
  }

  private Watch begin(String site, Keying keying, long afterPosition) {
    Watch watch = new Watch(keying, afterPosition);
    log.forEachBlockAfter(site, afterPosition, (block, position) -> watch.add(position, block));
    watch.mostKeys = 2 * watch.lastPositionByHash.size() + MOST_ADDED_KEYS;
    return watch;
  }

  /** Takes the site's part of the block that is being applied. */
  void add(String site, long position, Block part) {
    List<Watch> watches = bySite.get(site);
    if (watches != null) {
      watches.forEach(watch -> watch.add(position, part));
      watches.removeIf(watch -> watch.lastPositionByHash.size() > watch.mostKeys);
    }
  }

  void clear() {
    bySite.clear();
  }
}
