package dev.insitu.protocol;

import java.util.HashMap;
import java.util.Map;

/**
 * Compiles the lanes of one catalog after another. A rule's text is compiled only once, whichever
 * lane it moves to. Not thread-safe.
 */
public final class LaneCompiler {
  private Map<Integer, Lane> lanes = Map.of();

  /** The catalog's lanes by id. One that has not changed is the same object as before. */
  public Map<Integer, Lane> compile(Message.Catalog catalog) {
    Map<String, LaneRule> byText = Lane.membersByText(lanes.values());
    Map<Integer, Lane> later = new HashMap<>();
    for (LaneSpec spec : catalog.lanes()) {
      Lane known = lanes.get(spec.id());
      later.put(
          spec.id(),
          known != null && known.spec().equals(spec) && catalog.streams().contains(known.stream())
              ? known
              : new Lane(spec, catalog.streams(), known, byText));
    }
    lanes = Map.copyOf(later);
    return lanes;
  }
}
