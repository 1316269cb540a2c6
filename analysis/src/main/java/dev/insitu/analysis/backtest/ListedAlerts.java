package dev.insitu.analysis.backtest;

import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.List;

/**
 * The records of a backtest's first alerts, in the order in which they were found. Safe for
 * concurrent use.
 */
public final class ListedAlerts {
  private static final int MOST_RECORDS = 20_000;
  private static final int MOST_BYTES = 4 << 20;

  private final List<byte[]> records = new ArrayList<>();
  private long bytes;

  synchronized int room() {
    return bytes < MOST_BYTES ? MOST_RECORDS - records.size() : 0;
  }

  synchronized void add(Command.Alert alert) {
    if (room() > 0) {
      byte[] encoded = CommandCodec.encode(List.of(alert));
      records.add(encoded);
      bytes += encoded.length;
    }
  }

  public synchronized int size() {
    return records.size();
  }

  public synchronized Command.Alert get(int offset) {
    return (Command.Alert) CommandCodec.decode(records.get(offset)).get(0);
  }
}
