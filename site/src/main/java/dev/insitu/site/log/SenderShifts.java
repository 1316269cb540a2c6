package dev.insitu.site.log;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The shift of each sender's last batch in the site's log, whichever member took it. No member's
 * state depends on this. Any thread may ask.
 */
public final class SenderShifts {
  /** For each token, so that one can't crowd out the sources of another. */
  public static final int MAX_SOURCES = 10_000;

  private final Map<Integer, Long2LongLinkedOpenHashMap> byToken = new HashMap<>();

  public synchronized void note(Batch.Sender sender, long shiftMs) {
    Long2LongLinkedOpenHashMap shifts =
        byToken.computeIfAbsent(sender.token(), unused -> new Long2LongLinkedOpenHashMap());
    shifts.putAndMoveToLast(sender.source(), shiftMs);
    if (shifts.size() > MAX_SOURCES) {
      shifts.removeFirstLong();
    }
  }

  public synchronized OptionalLong of(Batch.Sender sender) {
    Long2LongLinkedOpenHashMap shifts = byToken.get(sender.token());
    return shifts != null && shifts.containsKey(sender.source())
        ? OptionalLong.of(shifts.get(sender.source()))
        : OptionalLong.empty();
  }
}
