package dev.insitu.protocol.codec;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;

/** Reads what an {@link EntryWriter} has written. */
final class EntryReader extends ByteReader {
  final List<Relevance> relevances = new ArrayList<>();
  final List<SentKinds.Form> forms = new ArrayList<>();
  String markedKey = "";
  private final List<String> names = new ArrayList<>();
  private long lastMs;
  private long lastBeat;

  EntryReader(byte[] entry) {
    super(entry);
  }

  Event event(Value key) {
    long timeMs = time();
    String site = name();
    int count = readCount();
    List<Value> values = new ArrayList<>(count + 1);
    for (int i = 0; i < count; i++) {
      values.add(readValue());
    }
    long keyColumn = readSignedLong();
    require(keyColumn <= values.size(), "the key's column is out of range");
    if (keyColumn >= 0) {
      values.add((int) keyColumn, key);
    }
    return new Event(timeMs, site, List.copyOf(values));
  }

  String name() {
    int number = readVarInt();
    require(number >= 0 && number <= names.size(), "unknown name");
    if (number == names.size()) {
      names.add(readString());
    }
    return names.get(number);
  }

  long time() {
    lastMs += readSignedLong();
    return lastMs;
  }

  long beat() {
    lastBeat += readSignedLong();
    return lastBeat;
  }
}
