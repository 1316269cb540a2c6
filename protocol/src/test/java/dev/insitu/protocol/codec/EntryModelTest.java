package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.codec.coding.RangeDecoder;
import dev.insitu.protocol.codec.coding.RangeEncoder;
import dev.insitu.protocol.codec.link.EntryModel;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryModelTest {
  /** Both ends of one direction of a connection. */
  static final class Pipe {
    private final RangeEncoder encoder = new RangeEncoder();
    private final RangeDecoder decoder = new RangeDecoder();
    private final EntryModel sending = new EntryModel(encoder);
    private final EntryModel receiving = new EntryModel(decoder);

    byte[] encode(byte[] entry) {
      encoder.begin();
      sending.code(entry);
      return encoder.finish();
    }

    byte[] decode(byte[] coded) {
      decoder.begin(coded);
      byte[] entry = receiving.code(new byte[0]);
      decoder.finish();
      return entry;
    }

    /** Returns the coded size. */
    int assertCarries(byte[] entry) {
      byte[] coded = encode(entry);
      assertThat(decode(coded)).isEqualTo(entry);
      return coded.length;
    }
  }

  private final Pipe pipe = new Pipe();

  @Test
  void everyEntryArrivesAsTheSameBytesEvenIfItIsMalformed() {
    Random random = new Random(1);
    for (int seed = 0; seed < 2000; seed++) {
      byte[] entry = CommandCodec.encode(Samples.many(seed % 5, new Samples(seed)::command));
      pipe.assertCarries(entry);
      entry[random.nextInt(entry.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      pipe.assertCarries(entry);
    }
    pipe.assertCarries(new byte[0]);
  }

  @Test
  void loneAlertsTakeLessThanHalfOfTheirStoredSize() {
    Random random = new Random(1);
    long storedBytes = 0;
    long codedBytes = 0;
    for (int beat = 0; beat < 500; beat++) {
      byte[] entry = CommandCodec.encode(List.of(alert(1_799_000_000_000L + 500L * beat, random)));
      storedBytes += entry.length;
      codedBytes += pipe.assertCarries(entry);
    }
    assertThat(codedBytes).isLessThan(storedBytes / 2);
  }

  @Test
  void aProposedAlertWithItsSummaryIsSentOnlyOnce() {
    Random random = new Random(1);
    long bareBytes = 0;
    long proposedBytes = 0;
    Pipe other = new Pipe();
    for (int beat = 0; beat < 500; beat++) {
      Command.Alert bare = alert(1_799_000_000_000L + 500L * beat, random);
      List<AlertSummary.Total> totals =
          List.of(
              new AlertSummary.Total("COUNT(DISTINCT site)", 3 + random.nextDouble(), ">=", 3),
              new AlertSummary.Total("SUM(duration)", 3000 * random.nextDouble(), ">", 2400));
      Command.Alert proposed =
          bare.withSeats(400).withSummary(new AlertSummary(4, true, totals, List.of()));
      bareBytes += pipe.assertCarries(CommandCodec.encode(List.of(bare)));
      proposedBytes += other.assertCarries(CommandCodec.encode(List.of(proposed)));
    }
    assertThat((proposedBytes - bareBytes) / 500).isLessThan(24);
  }

  private static Command.Alert alert(long asOfMs, Random random) {
    String key = "+38591" + random.nextInt(1_000_000, 5_000_000);
    long endMs = asOfMs - random.nextInt(500);
    List<Command.Exhibit> evidence = new ArrayList<>();
    for (long timeMs = endMs; evidence.size() < 4; timeMs -= random.nextInt(150_000)) {
      List<Value> values =
          List.of(
              new Value.Text(key),
              new Value.Text("+88213" + random.nextInt(100_000, 200_000)),
              new Value.Int(random.nextInt(600, 1200)),
              new Value.Chance(random.nextInt(9000, 10_000) / 1e4),
              new Value.Chance(random.nextInt(9000, 10_000) / 1e4));
      long seq = 5 * (timeMs - 1_798_000_000_000L) + random.nextInt(500);
      evidence.add(
          0, new Command.Exhibit(seq, new Event(timeMs, "s" + random.nextInt(50), values)));
    }
    return new Command.Alert(
        false,
        "premium_roaming",
        1,
        "calls",
        key,
        endMs,
        0.8 + random.nextDouble() / 5,
        asOfMs,
        asOfMs + random.nextInt(100, 300),
        List.of(),
        evidence);
  }
}
