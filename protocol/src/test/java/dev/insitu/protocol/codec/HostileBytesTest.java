package dev.insitu.protocol.codec;

import static dev.insitu.protocol.codec.LinkCodecTest.inKeyOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any bytes are either refused with a {@link WireException}, or mean something that survives
 * another trip. To search for new inputs, run one of the fuzz tests with {@code JAZZER_FUZZ=1}.
 * That search is off because it takes minutes and differs from run to run, so turn it on after a
 * change to the code that reads this input. See journal/wire-encoding.md for its results.
 */
class HostileBytesTest {
  private static final int BEAT_MS = 500;

  @MethodSource("connections")
  @FuzzTest(maxDuration = "10m")
  void link(byte[] frames) {
    List<Message> messages = new ArrayList<>();
    try {
      LinkDecoder decoder = new LinkDecoder(BEAT_MS);
      for (ByteReader in = new ByteReader(frames); in.hasMore(); ) {
        messages.add(decoder.decode(in.readBytes()));
      }
    } catch (WireException refused) {
      // The messages before the bad one still count.
    }
    List<Object> repeats = new ArrayList<>();
    LinkEncoder encoder = LinkCodecTest.encoderThatNotes(repeats);
    LinkDecoder decoder = new LinkDecoder(BEAT_MS);
    for (Message message : messages) {
      repeats.clear();
      Message decoded = decoder.decode(encoder.encode(message));
      boolean pushesMayPass = !repeats.isEmpty();
      assertThat(inKeyOrder(decoded, pushesMayPass)).isEqualTo(inKeyOrder(message, pushesMayPass));
    }
  }

  @MethodSource("entries")
  @FuzzTest(maxDuration = "10m")
  void commands(byte[] entry) {
    List<Command> commands;
    try {
      commands = CommandCodec.decode(entry);
    } catch (WireException refused) {
      return;
    }
    assertThat(CommandCodec.decode(CommandCodec.encode(commands))).isEqualTo(commands);
  }

  @MethodSource("codedEntries")
  @FuzzTest(maxDuration = "10m")
  void entriesBetweenLocations(byte[] frames) {
    EntryModelTest.Pipe hostile = new EntryModelTest.Pipe();
    List<byte[]> entries = new ArrayList<>();
    try {
      for (ByteReader in = new ByteReader(frames); in.hasMore(); ) {
        entries.add(hostile.decode(in.readBytes()));
      }
    } catch (WireException refused) {
      // The entries before the bad one still count.
    }
    entries.forEach(new EntryModelTest.Pipe()::assertCarries);
  }

  @Test
  void validBytesWithOneBitFlipped() {
    Random random = new Random(1);
    for (int round = 0; round < 100; round++) {
      connections().forEach(frames -> link(flipABit(frames, random)));
      entries().forEach(entry -> commands(flipABit(entry, random)));
      codedEntries().forEach(frames -> entriesBetweenLocations(flipABit(frames, random)));
    }
  }

  static Stream<byte[]> connections() {
    return IntStream.range(0, 20).mapToObj(Samples::new).map(HostileBytesTest::connection);
  }

  static Stream<byte[]> entries() {
    return IntStream.range(0, 20)
        .mapToObj(seed -> CommandCodec.encode(Samples.many(3, new Samples(seed)::command)));
  }

  static Stream<byte[]> codedEntries() {
    return entries()
        .map(
            entry -> {
              EntryModelTest.Pipe pipe = new EntryModelTest.Pipe();
              ByteWriter out = new ByteWriter();
              out.writeBytes(pipe.encode(entry));
              out.writeBytes(pipe.encode(entry));
              return out.toByteArray();
            });
  }

  private static byte[] connection(Samples samples) {
    LinkEncoder encoder = new LinkEncoder(BEAT_MS);
    ByteWriter out = new ByteWriter();
    Samples.many(5, samples::message).forEach(message -> out.writeBytes(encoder.encode(message)));
    return out.toByteArray();
  }

  private static byte[] flipABit(byte[] bytes, Random random) {
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return bytes;
  }
}
