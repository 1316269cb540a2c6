package dev.insitu.replication.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Command;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Frame;
import dev.insitu.replication.peers.FrameCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * To search for new hostile inputs, run the fuzz test with {@code JAZZER_FUZZ=1}. That search is
 * off because it takes minutes and differs from run to run, so turn it on after a change to the
 * code that reads this input. Its gain here was not measured; journal/ingest.md shows how to run
 * one.
 */
class CompactFrameCodecTest {
  private static final int APPEND = Call.APPEND_ENTRIES.ordinal();
  private static final int FORWARD = Call.FORWARD.ordinal();
  private static final byte[] ENTRY = "an entry of no known form".getBytes(UTF_8);

  private final CompactFrameCodec leader = new CompactFrameCodec(LinkEncoder.VERSION);
  private final CompactFrameCodec follower = new CompactFrameCodec(LinkEncoder.VERSION);

  @Test
  void aHeartbeatAndItsAnswerSoonTakeOneByteEach() {
    int bytes = 0;
    for (int number = 1; number < 20; number++) {
      bytes =
          carry(leader, follower, new Frame(APPEND, number, append(700)))
              + carry(follower, leader, new Frame(Frame.ANSWER, number, new byte[] {8, 7, 16, 1}));
    }
    assertThat(bytes).isEqualTo(2);
  }

  @Test
  void soDoesANoticeBetweenThem() {
    int bytes = 0;
    for (int number = 1; number < 40; number++) {
      carry(leader, follower, new Frame(APPEND, number, append(700)));
      bytes = carry(leader, follower, new Frame(APPEND, Frame.UNANSWERED, append(700)));
    }
    assertThat(bytes).isOne();
  }

  @Test
  void entriesOfAnEarlierTermAreCodedToo() {
    byte[][] entries = new byte[200][];
    for (int beat = 0; beat < entries.length; beat++) {
      Map<String, Long> beats = new TreeMap<>();
      for (int site = 0; site < 40; site++) {
        beats.put("s" + site, (long) beat);
      }
      entries[beat] = CommandCodec.encode(List.of(new Command.Heard(beats)));
    }
    byte[] request = inLaterTerm(append(700, entries));

    assertThat(carry(leader, follower, new Frame(APPEND, 1, request)))
        .isLessThan(request.length / 5);
  }

  @Test
  void aForwardedEntryIsNotSentBackUnlessItsCallIsOver() {
    byte[] entry = new byte[1000];
    carry(follower, leader, new Frame(FORWARD, 1, entry));

    assertThat(carry(leader, follower, new Frame(APPEND, 1, append(700, entry)))).isLessThan(20);
    carry(leader, follower, new Frame(Frame.ANSWER, 1, new byte[0]));
    assertThat(carry(leader, follower, new Frame(APPEND, 2, append(700, entry))))
        .isGreaterThan(entry.length);
  }

  @MethodSource("connections")
  @FuzzTest(maxDuration = "10m")
  void anyBytesAreRefusedOrMeanFramesThatSurviveAnotherTrip(byte[] bytes) {
    CompactFrameCodec victim = new CompactFrameCodec(LinkEncoder.VERSION);
    victim.encode(new Frame(FORWARD, 1, ENTRY));
    List<Frame> frames = new ArrayList<>();
    try {
      for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
        frames.add(victim.decode(in.readBytes()));
      }
    } catch (WireException refused) {
      // The frames before the bad one still count.
    }
    CompactFrameCodec from = new CompactFrameCodec(LinkEncoder.VERSION);
    CompactFrameCodec to = new CompactFrameCodec(LinkEncoder.VERSION);
    frames.forEach(frame -> carry(from, to, frame));
  }

  @Test
  void validBytesWithOneBitFlipped() {
    Random random = new Random(1);
    byte[] valid = connections().findAny().orElseThrow();
    for (int round = 0; round < 2000; round++) {
      byte[] bytes = valid.clone();
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      anyBytesAreRefusedOrMeanFramesThatSurviveAnotherTrip(bytes);
    }
  }

  static Stream<byte[]> connections() {
    CompactFrameCodec sender = new CompactFrameCodec(LinkEncoder.VERSION);
    sender.decode(new CompactFrameCodec(LinkEncoder.VERSION).encode(new Frame(FORWARD, 1, ENTRY)));
    byte[] command = CommandCodec.encode(List.of(new Command.Trim(5)));
    ByteWriter out = new ByteWriter();
    Stream.of(
            new Frame(Call.HELLO.ordinal(), 1, new byte[] {1, 1}),
            new Frame(APPEND, 2, append(3)),
            new Frame(APPEND, 3, append(3, ENTRY, new byte[0], command)),
            new Frame(APPEND, 4, ENTRY),
            new Frame(FORWARD, 5, command),
            new Frame(APPEND, 6, inLaterTerm(append(6, ENTRY, command))),
            new Frame(APPEND, Frame.UNANSWERED, append(8)),
            new Frame(Frame.REFUSAL, 1, ENTRY))
        .forEach(frame -> out.writeBytes(sender.encode(frame)));
    return Stream.of(out.toByteArray());
  }

  private static byte[] append(long index, byte[]... entries) {
    return new AppendModel.Append(7, 7, index, index, entries.length > 0, List.of(entries))
        .toBytes();
  }

  private static byte[] inLaterTerm(byte[] append) {
    return AppendModel.split(append).orElseThrow().request().toBuilder()
        .setTerm(8)
        .build()
        .toByteArray();
  }

  /** Returns the coded size. */
  private static int carry(FrameCodec from, FrameCodec to, Frame frame) {
    byte[] coded = from.encode(frame);
    Frame decoded = to.decode(coded);
    assertThat(decoded.type()).isEqualTo(frame.type());
    assertThat(decoded.number()).isEqualTo(frame.number());
    assertThat(decoded.body()).isEqualTo(frame.body());
    return coded.length;
  }
}
