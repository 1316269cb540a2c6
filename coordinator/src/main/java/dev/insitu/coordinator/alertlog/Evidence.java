package dev.insitu.coordinator.alertlog;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the events that an alert shows, so that its size is bounded whatever they hold. */
public final class Evidence {
  private static final int MOST_EVENTS = 8;

  /** The limit on the encoded values of all events together. */
  static final int MOST_BYTES = 4096;

  private Evidence() {}

  /** Of the weightiest events, those that fit, in time order. */
  public static List<Command.Exhibit> select(Stream<Command.Exhibit> weightiestFirst) {
    List<Command.Exhibit> chosen = new ArrayList<>();
    int bytes = 0;
    for (Command.Exhibit exhibit : weightiestFirst.limit(MOST_EVENTS).toList()) {
      ByteWriter values = new ByteWriter();
      exhibit.event().values().forEach(values::writeValue);
      if (bytes + values.size() <= MOST_BYTES) {
        bytes += values.size();
        chosen.add(exhibit);
      }
    }
    chosen.sort(Comparator.comparingLong(exhibit -> exhibit.event().time()));
    return chosen;
  }
}
