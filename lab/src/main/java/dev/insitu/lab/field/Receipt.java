package dev.insitu.lab.field;

import dev.insitu.lab.client.Sender;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.site.store.SavedEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What is kept of a saved batch. With the seed it gives back every event as the site saved it.
 *
 * @param fromMs the traffic's time of its first call, and {@code untilMs} of its last
 * @param offsetMs the saved time of a call whose record is not late, less its time in the traffic
 * @param ackedAtMs from the start of the run, as all times of observation
 */
record Receipt(
    long fromMs,
    long untilMs,
    long first,
    int count,
    long offsetMs,
    long savedAtMs,
    long ackedAtMs) {

  static Receipt of(Sender.Ack ack, long startMs) {
    SavedEvent first = ack.events().get(0);
    return new Receipt(
        ack.calls().get(0).time(),
        ack.dueMs() - startMs,
        first.seq(),
        ack.events().size(),
        ack.offsetMs(),
        first.savedAtMs(),
        ack.atMs() - startMs);
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter();
    LongStream.of(fromMs, untilMs, first, count, offsetMs, savedAtMs, ackedAtMs)
        .forEach(out::writeSignedLong);
    return out.toByteArray();
  }

  /** In the order of the traffic. */
  static List<Receipt> readAll(Path file) throws IOException {
    List<Receipt> receipts = new ArrayList<>();
    Parcels.read(
        file,
        (label, parcel) -> {
          ByteReader in = new ByteReader(parcel);
          receipts.add(
              new Receipt(
                  in.readSignedLong(),
                  in.readSignedLong(),
                  in.readSignedLong(),
                  (int) in.readSignedLong(),
                  in.readSignedLong(),
                  in.readSignedLong(),
                  in.readSignedLong()));
        });
    receipts.sort(Comparator.comparingLong(Receipt::fromMs).thenComparingLong(Receipt::untilMs));
    return receipts;
  }
}
