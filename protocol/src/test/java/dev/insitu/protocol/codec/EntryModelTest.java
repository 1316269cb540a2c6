package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.coding.RangeDecoder;
import dev.insitu.protocol.codec.coding.RangeEncoder;
import dev.insitu.protocol.codec.link.EntryModel;
import dev.insitu.protocol.codec.link.LinkContext;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.codec.link.RecordObserver;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EntryModelTest {
  /** Both ends of one direction of a connection. */
  static final class Pipe {
    private final RangeEncoder encoder;
    private final RangeDecoder decoder;
    private final EntryModel sending;
    private final EntryModel receiving;

    Pipe() {
      this(LinkEncoder.VERSION);
    }

    Pipe(int format) {
      encoder = new RangeEncoder(format);
      decoder = new RangeDecoder(format);
      sending = new EntryModel(encoder);
      receiving = new EntryModel(decoder);
    }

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
  void largeEntriesThatShrinkLittleAreSeldomModelledAndOthersAlways() {
    Random random = new Random(1);
    int modelled = 0;
    for (int i = 0; i < 32; i++) {
      byte[] wordy = entryOfKeys(() -> HexFormat.of().formatHex(randomBytes(random)));
      modelled += pipe.assertCarries(wordy) < wordy.length ? 1 : 0;
    }
    assertThat(modelled).isEqualTo(2);

    byte[] repetitive = entryOfKeys(() -> "x".repeat(500));
    for (int i = 0; i < 32; i++) {
      assertThat(pipe.assertCarries(repetitive)).isLessThan(repetitive.length / 10);
    }
  }

  private static byte[] randomBytes(Random random) {
    byte[] bytes = new byte[250];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] entryOfKeys(Supplier<String> keys) {
    return CommandCodec.encode(
        Stream.generate(keys)
            .limit(40)
            .<Command>map(
                key -> new Command.Alert(false, "r", 1, "s", key, 1, 1, 1, 1, List.of(), List.of()))
            .toList());
  }

  @Test
  void theNumbersOfABlocksEventsAreKeptAtAboutAByteEach() {
    Random random = new Random(1);
    List<Command.SentEvent> bare = new ArrayList<>();
    List<Command.SentEvent> numbered = new ArrayList<>();
    for (long i = 0; i < 1_000; i++) {
      List<Value> values = List.of(new Value.Text("+385" + random.nextInt(1_000_000)));
      Command.SentEvent sent =
          new Command.SentEvent(
              "calls", new Event(10 * i, "s" + i % 4, values), Projection.of(values));
      bare.add(sent);
      numbered.add(sent.withSeq((i % 4 << 40) + 50 * i + random.nextInt(20)));
    }
    List<Command> block = List.of(new Command.Block(20, false, numbered, List.of()));
    int bareBytes =
        new Pipe()
            .assertCarries(
                CommandCodec.encode(List.of(new Command.Block(20, false, bare, List.of()))));

    assertThat(CommandCodec.decode(CommandCodec.encode(block))).isEqualTo(block);
    assertThat(pipe.assertCarries(CommandCodec.encode(block))).isLessThan(bareBytes + 1_000);
  }

  @Test
  void anAbridgedEntryKeepsItsOtherCommandsAndTakesAFewBitsForEachSite() {
    Random random = new Random(1);
    int bytes = 0;
    for (int beat = 0; beat < 20; beat++) {
      List<Command.SentEvent> events = new ArrayList<>();
      for (int i = 0; i < 600; i++) {
        List<Value> values = List.of(new Value.Text("+385" + random.nextInt(1_000_000)));
        Event event = new Event(500L * beat - i, "s" + random.nextInt(200), values);
        events.add(new Command.SentEvent("calls", event, Projection.of(values)));
      }
      Command.Block block = Command.Block.abridgeable(beat, events);
      byte[] whole = CommandCodec.encode(List.of(block, new Command.Fence(beat)));
      byte[] abridged = Abridging.abridge(whole);
      new Pipe().assertCarries(whole);
      bytes = pipe.assertCarries(abridged);

      assertThat(CommandCodec.decode(whole).get(0)).isEqualTo(block);
      assertThat(CommandCodec.decode(abridged)).hasSize(2).endsWith(new Command.Fence(beat));
      assertThat((Command.Outline) CommandCodec.decode(abridged).get(0))
          .matches(it -> it.sites().equals(block.sites()) && it.lastMs() >= 500 * it.beat());
      assertThat(Abridging.printOf(abridged)).isPresent().isEqualTo(Abridging.printOf(whole));
    }
    assertThat(bytes).isLessThan(40);
  }

  @Test
  void aDistantMirrorGetsItsEntriesCodedAndANearOnePlain() {
    Random random = new Random(1);
    List<Message.Entries.Entry> entries = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      byte[] entry = CommandCodec.encode(List.of(alert(1_799_000_000_000L + index, random)));
      entries.add(new Message.Entries.Entry(index, ByteBuffer.wrap(entry)));
    }
    Message message = new Message.Entries(0, entries);
    List<Integer> sizes = new ArrayList<>();
    for (boolean isDistant : List.of(false, true)) {
      byte[] coded =
          new LinkEncoder(500, new LinkContext(isDistant), RecordObserver.NONE).encode(message);
      assertThat(new LinkDecoder(500).decode(coded)).isEqualTo(message);
      sizes.add(coded.length);
    }
    assertThat(sizes.get(1)).isLessThan(sizes.get(0) / 2);
  }

  /** Each file has what its format's build made of entries from {@link Samples}. */
  @ParameterizedTest
  @ValueSource(ints = {22, 23, 24})
  void anEarlierFormatIsReadAndWrittenAsItsBuildDoes(int format) throws IOException {
    ByteReader file =
        new ByteReader(Files.readAllBytes(Path.of("src/test/golden/log-link-" + format + ".bin")));
    List<byte[]> sent = file.readList(file::readBytes);
    Pipe earlier = new Pipe(format);

    assertThat(sent).isNotEmpty();
    for (byte[] coded : sent) {
      assertThat(earlier.encode(earlier.decode(coded))).isEqualTo(coded);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"V14", "V15", "V16", "V17"})
  void everyEntryArrivesAsTheSameBytesEvenIfItIsMalformed(FeatureLevel level) {
    Pipe pipe = new Pipe(level.linkFormat());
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
  void aHundredSitesThatEachAlertNamesTakeAFewBytes() {
    Random random = new Random(1);
    Pipe other = new Pipe();
    long extraBytes = 0;
    for (int beat = 0; beat < 500; beat++) {
      Command.Alert alert = alert(1_799_000_000_000L + 500L * beat, random);
      int awaited = random.nextInt(100);
      List<String> slow =
          IntStream.range(0, 100).filter(it -> it != awaited).mapToObj(it -> "s" + it).toList();
      extraBytes += pipe.assertCarries(CommandCodec.encode(List.of(alert.withUnheard(slow))));
      extraBytes -= other.assertCarries(CommandCodec.encode(List.of(alert)));
    }
    assertThat(extraBytes / 500).isLessThan(10);
  }

  @Test
  void anyListOfSitesArrivesWhateverWasNamedBefore() {
    Random random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      IntStream seats = random.ints(random.nextInt(60), 0, 40);
      List<String> named =
          (i % 3 == 0 ? seats : seats.sorted()).mapToObj(seat -> "s".repeat(2 * seat)).toList();
      pipe.assertCarries(CommandCodec.encode(List.of(alert(0, random).withUnheard(named))));
    }
  }

  @Test
  void aFloodIsOnlyDeflatedUntilItsTimeHasPassed() {
    int modelledBytes = pipe.assertCarries(burstAt(0));
    int floodBytes = 0;
    for (int i = 0; i < 100; i++) {
      floodBytes = pipe.assertCarries(burstAt(0));
    }
    assertThat(floodBytes).isBetween(modelledBytes + 1, burstAt(0).length - 1);
    assertThat(pipe.assertCarries(burstAt(500))).isLessThan(modelledBytes);
  }

  @Test
  void aGarbledEntryOfAFloodIsRefused() {
    for (int i = 0; i < 100; i++) {
      pipe.assertCarries(burstAt(0));
    }
    byte[] coded = pipe.encode(burstAt(0));
    coded[coded.length / 2] ^= 1;

    assertThatThrownBy(() -> pipe.decode(coded)).isInstanceOf(WireException.class);
  }

  private static byte[] burstAt(long afterMs) {
    Random random = new Random(1);
    return CommandCodec.encode(
        Stream.<Command>generate(() -> alert(1_799_000_000_000L + afterMs, random))
            .limit(300)
            .toList());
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

  /** Each phone goes round a few sites, with calls that resemble its last. */
  @Test
  void keysThatComeAgainCostAFewBytesEach() {
    Random random = new Random(1);
    int[] turns = new int[20_000];
    long bytes = 0;
    for (int beat = 0; beat < 1_000; beat++) {
      List<Event> events = new ArrayList<>();
      for (int phone : random.ints(200, 0, turns.length).toArray()) {
        List<Value> values =
            List.of(
                new Value.Text("+3859" + (10_000_000 + 1_499 * phone)),
                new Value.Int(300 + phone % 500 + random.nextInt(20)),
                new Value.Chance((4_000 + phone % 5_000 + random.nextInt(200)) / 1e4));
        events.add(
            new Event(
                500L * beat - random.nextInt(500),
                "s" + (phone + turns[phone]++ % 4) % 40,
                values));
      }
      events.sort(
          Comparator.comparing(Event::site, Command.Block.SITE_ORDER)
              .thenComparingLong(Event::time));
      List<Command.SentEvent> sent =
          events.stream()
              .map(it -> new Command.SentEvent("calls", it, Projection.of(it.values())))
              .toList();
      byte[] entry = CommandCodec.encode(List.of(new Command.Block(beat, false, sent, List.of())));
      int counts = beat < 500 ? 0 : 1;
      bytes += (long) counts * pipe.assertCarries(entry);
    }
    assertThat(bytes).as("for 100,000 events").isLessThan(425_000);
  }

  @Test
  void theBeatsOfManySitesTakeAFewBytes() {
    int bytes = 0;
    for (long beat = 0; beat < 50; beat++) {
      Map<String, Long> beats = new TreeMap<>();
      for (int site = 0; site < 400; site++) {
        beats.put("s" + site, 3_598_000_000L + beat);
      }
      bytes = pipe.assertCarries(CommandCodec.encode(List.of(new Command.Heard(beats))));
    }
    assertThat(bytes).isLessThan(8);
  }

  @Test
  void countedEventsThatTheirAlertShowsAreSentOnce() {
    Random random = new Random(1);
    Pipe other = new Pipe();
    long aloneBytes = 0;
    long bothBytes = 0;
    for (int beat = 0; beat < 500; beat++) {
      Command.Alert alert = alert(1_799_000_000_000L + 500L * beat, random);
      List<Command.CountedEvent> events =
          alert.evidence().stream()
              .map(
                  it -> new Command.CountedEvent(it.seq(), it.event().time() / 500 + 1, it.event()))
              .toList();
      aloneBytes += pipe.assertCarries(CommandCodec.encode(List.of(alert)));
      bothBytes +=
          other.assertCarries(
              CommandCodec.encode(
                  List.of(new Command.Counted(alert.withoutEvidence(), 0, 1, events), alert)));
    }
    assertThat(bothBytes).isLessThan(aloneBytes * 11 / 10);
  }

  /** More of them than are remembered, so that the ring wraps. */
  @Test
  void pulledEventsThatComeAgainWithTheirAlertCostLittle() {
    Random random = new Random(5);
    long firstBytes = 0;
    long repeatedBytes = 0;
    long countedBytes = 0;
    for (int beat = 0; beat < 300; beat++) {
      Command.Alert alert = alert(1_799_000_000_000L + 500L * beat, random);
      Command.Block block = Command.Block.growing(beat, false);
      for (int site = 0; site < 4; site++) {
        for (long timeMs :
            random.longs(20, alert.endMs() - 600_000, alert.endMs()).sorted().toArray()) {
          List<Value> values =
              List.of(
                  new Value.Text(alert.key()),
                  Value.ABSENT,
                  new Value.Int(random.nextInt(300)),
                  new Value.Chance(random.nextInt(1, 30) / 1e4));
          block
              .events()
              .add(
                  new Command.SentEvent(
                      "calls", new Event(timeMs, "s" + site, values), Projection.of(values)));
        }
      }
      List<Command.CountedEvent> counted =
          block.events().stream()
              .map(Command.SentEvent::event)
              .sorted(Comparator.comparingLong(Event::time))
              .map(
                  event ->
                      new Command.CountedEvent(
                          Statement.Push.NO_SEQ, event.time() / 500 + 1, event))
              .toList();
      firstBytes += pipe.assertCarries(CommandCodec.encode(List.of(block)));
      repeatedBytes += pipe.assertCarries(CommandCodec.encode(List.of(block)));
      countedBytes +=
          pipe.assertCarries(
              CommandCodec.encode(
                  List.of(new Command.Counted(alert.withoutEvidence(), 0, 1, counted))));
    }
    assertThat(repeatedBytes).isLessThan(firstBytes / 10);
    assertThat(countedBytes).isLessThan(firstBytes / 4);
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
