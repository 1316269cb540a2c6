package dev.insitu.site.baseline;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.rules.Rule;
import dev.insitu.site.store.SavedEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a {@link CentralBaselineEstimator} from each site would carry for the same events. It errs
 * in the centralizer's favour, as it counts no headers, TLS, heartbeats or alerts.
 */
public final class CentralCost {
  private final List<Rule> rules;
  private final Map<String, CentralBaselineEstimator> links = new HashMap<>();
  private final Map<String, Long> beats = new HashMap<>();
  private long bytes;
  private long recordBytes;

  public CentralCost(List<Rule> rules) {
    this.rules = rules;
  }

  public synchronized void add(List<SavedEvent> events) {
    for (SavedEvent saved : events) {
      String site = saved.event().site();
      CentralBaselineEstimator link =
          links.computeIfAbsent(site, unused -> new CentralBaselineEstimator(rules));
      long openBeat = beats.getOrDefault(site, 0L);
      long savedBeat = -Math.floorDiv(-saved.savedAtMs(), Topology.DEFAULT_BEAT_MS);
      if (savedBeat > openBeat) {
        close(link, openBeat);
        beats.put(site, savedBeat);
      }
      link.add(saved.event(), Math.max(openBeat, savedBeat));
    }
  }

  /** Returns the bytes so far, with those of the beats that are still open. */
  public synchronized long flush() {
    links.forEach(
        (site, link) -> {
          if (!link.isEmpty()) {
            close(link, beats.getOrDefault(site, 0L));
          }
        });
    return bytes;
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** The same without what each frame takes beside its events. */
  public synchronized long recordBytes() {
    return recordBytes;
  }

  private void close(CentralBaselineEstimator link, long beat) {
    bytes += link.close(beat).length;
    recordBytes += link.lastRecordBytes();
  }
}
