package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Value;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer can cause memory and work only in proportion to the bytes that it sends. */
class DecodingLimitsTest {
  private static final int BEAT_MS = 500;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final LinkEncoder encoder = new LinkEncoder(BEAT_MS);
  private final LinkDecoder decoder = new LinkDecoder(BEAT_MS);

  static Stream<Message> denseMessages() {
    return Stream.of(
        new Message.NoRoom("a".repeat(1 << 20), 1),
        reports(List.of(new Statement.Survey(0, 0, Collections.nCopies(1 << 20, 0)))),
        reports(List.of(push("k", Collections.nCopies(1 << 20, Value.ABSENT)))),
        new Message.Append(1, ByteBuffer.allocate(2 << 20)));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("denseMessages")
  void aDenseMessageGetsThroughButItsStartAloneAllocatesLittle(Message message) {
    byte[] bytes = encoder.encode(message);
    assertThat(decoder.decode(bytes).equals(message)).isTrue();

    byte[] start = Arrays.copyOf(bytes, 128);
    Runnable refusal =
        () ->
            assertThatThrownBy(() -> new LinkDecoder(BEAT_MS).decode(start))
                .isInstanceOf(WireException.class);
    refusal.run();
    long before = THREADS.getCurrentThreadAllocatedBytes();
    refusal.run();
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(1 << 20);
  }

  /** Coordinators hash the key of each statement. */
  @Test
  void aHugeKeyCannotBeUsedThousandsOfTimes() {
    Statement claim = new Statement.Claim(0, "k".repeat(100_000), 0, 0, 1);
    assertThatThrownBy(() -> encoder.encode(reports(Collections.nCopies(10_000, claim))))
        .isInstanceOf(WireException.class);
  }

  @Test
  void eventsAreNotRememberedWithoutEndWhileNoBeatIsClosed() {
    WeakReference<List<Value>> first = null;
    for (int turn = 0; turn < 10; turn++) {
      Message wide = reports(List.of(push("k" + turn, Collections.nCopies(100_000, Value.ABSENT))));
      List<Statement> decoded =
          ((Message.Reports) decoder.decode(encoder.encode(wide))).statements();
      first = turn == 0 ? new WeakReference<>(((Statement.Push) decoded.get(0)).values()) : first;
    }
    System.gc();
    assertThat(first.refersTo(null)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "-", "NOT ", "/*"})
  void noNestingInAStreamsTextOverflowsTheStack(String opening) {
    String text = "CREATE STREAM s (n INT DEFAULT " + opening.repeat(5_000) + "1";
    assertThatThrownBy(() -> Plain.parseStream(text)).isInstanceOf(WireException.class);
  }

  private static Statement push(String key, List<Value> values) {
    return new Statement.Push(0, key, 0, 0, Statement.Push.NO_SEQ, values);
  }

  private static Message reports(List<Statement> statements) {
    return new Message.Reports(Shards.ALL, false, 0, 1, 0, 0, 1, false, statements);
  }
}
