package dev.insitu.protocol.codec;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes one entry, and remembers what its later parts need not repeat. */
final class EntryWriter extends ByteWriter {
  final Map<Relevance, Integer> relevances = new HashMap<>();
  final Map<SentKinds.Form, Integer> forms = new HashMap<>();
  String markedKey = "";
  FeatureLevel level = FeatureLevel.OLDEST;
  private final Object2IntOpenHashMap<String> names = new Object2IntOpenHashMap<>();
  private long lastMs;
  private long lastBeat;

  /** Call it for whatever the builds before this level can't read. */
  void needs(FeatureLevel since) {
    level = level.max(since);
  }

  void event(Event event, Value key) {
    time(event.time());
    name(event.site());
    List<Value> values = event.values();
    int keyColumn = values.indexOf(key);
    writeVarLong(keyColumn < 0 ? values.size() : values.size() - 1);
    for (int column = 0; column < values.size(); column++) {
      if (column != keyColumn) {
        writeValue(values.get(column));
      }
    }
    writeSignedLong(keyColumn);
  }

  /** Writes the name's number, and after a new number the name itself. */
  void name(String name) {
    int next = names.size();
    int known = names.getOrDefault(name, next);
    writeVarLong(known);
    if (known == next) {
      names.put(name, next);
      writeString(name);
    }
  }

  /** An alert may name hundreds of sites. */
  void names(List<String> many) {
    names.ensureCapacity(many.size() + Hash.DEFAULT_INITIAL_SIZE);
    writeList(many, this::name);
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
