package dev.insitu.coordinator;

import dev.insitu.protocol.Terms;
import dev.insitu.rules.Value;
import java.util.List;

/**
 * About how much heap each site's statements take in one lane. The sizes are those of a JVM with
 * compressed references; a test holds their sum against the real heap.
 */
final class Holdings {
  /** A dossier with its key and its list, and its places in the index and the sweep. */
  private static final int DOSSIER_BYTES = 144;

  /** A sighting with its event, the event's list, and its place in the dossier. */
  private static final int SIGHTING_BYTES = 120;

  /** An entry of the claim table. Sites that share one are each charged for all of it. */
  private static final int CLAIM_BYTES = 40;

  private static final int TERMS_BYTES = 160;

  private final long[] bytes;

  Holdings(int sites) {
    this.bytes = new long[sites];
  }

  long of(SiteView site) {
    return bytes[site.index];
  }

  void forget(SiteView site) {
    bytes[site.index] = 0;
  }

  void change(int site, String key, Terms before, Terms after) {
    bytes[site] += bytesOf(key, after) - bytesOf(key, before);
  }

  /** Counts a sighting in, with a sign of 1, or out, with -1. */
  void count(String key, Sighting sighting, int sign) {
    long size = SIGHTING_BYTES;
    for (Value value : sighting.event().values()) {
      boolean shared = value instanceof Value.Text text && text.text().equals(key);
      size += 4 + (shared ? 16 : bytesOf(value));
    }
    bytes[sighting.site().index] += sign * size;
  }

  /** Counts the dossier itself in or out. The site of its oldest sighting pays for it. */
  void countCover(Dossier dossier, int sign) {
    List<Sighting> sightings = dossier.sightings();
    if (!sightings.isEmpty()) {
      bytes[sightings.get(0).site().index] += sign * (DOSSIER_BYTES + (long) dossier.key.length());
    }
  }

  private static long bytesOf(String key, Terms terms) {
    if (terms.equals(Terms.SILENT)) {
      return 0;
    }
    return key.length()
        + (terms.asClaim(0, key) != null
            ? CLAIM_BYTES
            : TERMS_BYTES + 8L * (terms.claimed().size() + terms.limit().size()));
  }

  private static long bytesOf(Value value) {
    if (value instanceof Value.Text text) {
      return 60 + text.text().length();
    } else if (value instanceof Value.Choice choice) {
      return 56 + choice.outcomes().stream().mapToLong(one -> 28 + bytesOf(one.value())).sum();
    }
    return value instanceof Value.Absent ? 0 : 24;
  }
}
