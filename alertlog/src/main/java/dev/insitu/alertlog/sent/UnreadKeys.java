package dev.insitu.alertlog.sent;

import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.rules.KeyedHash;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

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

  /** The watches of one keying, by site. */
  private record Watches(Keying keying, Map<String, Watch> bySite) {}

  private final SentLog log;
  private final List<Watches> byKeying = new ArrayList<>();

  UnreadKeys(SentLog log) {
    this.log = log;
  }

  /** It is false only for a site of which no block after the position tells of this key. */
  Predicate<String> mayHave(Keying keying, String key, long afterPosition) {
    Watches watches = watchesOf(keying);
    long hash = KeyedHash.of(key);
    return site -> {
      Watch watch = watches.bySite().get(site);
      if (watch == null || watch.afterPosition > afterPosition) {
        watch = begin(site, keying, afterPosition);
        watches.bySite().put(site, watch);
      }
      return Math.max(watch.lastOfAnyKey, watch.lastPositionByHash.get(hash)) > afterPosition;
    };
  }

  private Watches watchesOf(Keying keying) {
    for (Watches watches : byKeying) {
      if (watches.keying().isSameAs(keying)) {
        return watches;
      }
    }
    byKeying.removeIf(watches -> watches.bySite().isEmpty());
    Watches added = new Watches(keying, new HashMap<>());
    byKeying.add(added);
    return added;
  }

  private Watch begin(String site, Keying keying, long afterPosition) {
    Watch watch = new Watch(keying, afterPosition);
    log.forEachBlockAfter(site, afterPosition, (block, position) -> watch.add(position, block));
    watch.mostKeys = 2 * watch.lastPositionByHash.size() + MOST_ADDED_KEYS;
    return watch;
  }

  /** Takes the site's part of the block that is being applied. */
  void add(String site, long position, Block part) {
    for (Watches watches : byKeying) {
      Watch watch = watches.bySite().get(site);
      if (watch != null) {
        watch.add(position, part);
        if (watch.lastPositionByHash.size() > watch.mostKeys) {
          watches.bySite().remove(site);
        }
      }
    }
  }

  void clear() {
    byKeying.clear();
  }
}
