package dev.insitu.protocol.codec;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes one entry, and remembers what its later parts need not repeat. */
final class EntryWriter extends ByteWriter {
  final Map<Relevance, Integer> relevances = new HashMap<>();
  final Map<SentKinds.Form, Integer> forms = new HashMap<>();
  String markedKey = "";
  FeatureLevel level = FeatureLevel.OLDEST;
  private final Map<String, Integer> names = new HashMap<>();
  private long lastMs;
  private long lastBeat;

  /** Call it for whatever the builds before this level can't read. */
  void needs(FeatureLevel since) {
    level = level.max(since);
  }

  void event(Event event, Value key) {
    time(event.time());
    name(event.site());
    List<Value> others = new ArrayList<>(event.values());
    int keyColumn = others.indexOf(key);
    others.remove(key);
    writeList(others, this::writeValue);
    writeSignedLong(keyColumn);
  }

  /** Writes the name's number, and after a new number the name itself. */
  void name(String name) {
    int next = names.size();
    Integer known = names.putIfAbsent(name, next);
    writeVarLong(known == null ? next : known);
    if (known == null) {
      writeString(name);
    }
  }

  void time(long timeMs) {
    writeSignedLong(timeMs - lastMs);
    lastMs = timeMs;
  }

  void beat(long beat) {
    writeSignedLong(beat - lastBeat);
    lastBeat = beat;
  }
}
