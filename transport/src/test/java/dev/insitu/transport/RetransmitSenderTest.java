package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both ends of a connection, over a stream that lags and datagrams that stray. */
class RetransmitSenderTest implements RetransmitSender.Ways {
  private record Datagram(long number, byte[] payload) {}

  private final RetransmitSender sender = new RetransmitSender(this);
  private final List<Integer> received = new ArrayList<>();
  private final ReorderBuffer reorderBuffer =
      new ReorderBuffer(payload -> received.add(ByteBuffer.wrap(payload).getInt()));
  private final ArrayDeque<Object> stream = new ArrayDeque<>();
  private final ArrayDeque<Signal> replies = new ArrayDeque<>();
  private final List<Datagram> inFlight = new ArrayList<>();
  private int streamed;
  private long nowMs;

  static LongStream seeds() {
    return LongStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyMessageArrivesOnceAndInOrder(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double loss = List.of(0.0, 0.002, 0.05, 1.0).get(random.nextInt(4));
    int sent = 0;
    for (; sent < 2_000; nowMs += random.nextInt(400)) {
      switch (random.nextInt(6)) {
        case 0 -> send(sent++, random.nextInt(5) > 0);
        case 1, 2 -> readStream();
        case 3 -> readReply();
        case 4 -> askForHole();
        default -> {}
      }
      if (!inFlight.isEmpty() && random.nextBoolean()) {
        int any = random.nextInt(inFlight.size());
        Datagram datagram = random.nextInt(10) == 0 ? inFlight.get(any) : inFlight.remove(any);
        if (random.nextDouble() >= loss) {
          land(datagram);
        }
      }
    }
    // Only a later message shows the loss of the last.
    send(sent++, false);
    inFlight.clear();
    settle();
    assertThat(received).containsExactlyElementsOf(IntStream.range(0, sent).boxed().toList());
  }

  @Test
  void onASoundPathOnlyTheFirstBeatsNeedTheStream() {
    for (int beat = 0; beat < 1_000; beat++, nowMs += 500) {
      send(beat, true);
      settle();
    }
    assertThat(received).hasSize(1_000);
    assertThat(streamed).isEqualTo(SteadyFlowDetector.STEADY_AFTER + 1);
  }

  @Test
  void messagesThatComeNowAndThenKeepToTheStream() {
    for (int message = 0; message < 100; message++, nowMs += 2_000) {
      send(message, true);
    }
    assertThat(inFlight).isEmpty();
  }

  @Test
  void requestsThatComeNowAndThenNeedNoStream() {
    for (int request = 0; request < 100; request++, nowMs += 10_000) {
      sender.sendRequest(payloadOf(request), nowMs);
      settle();
    }

    assertThat(received).hasSize(100);
    assertThat(streamed).isEqualTo(SteadyFlowDetector.STEADY_AFTER + 1);
  }

  @Test
  void rareRequestsKeepToTheStream() {
    for (int request = 0; request < 100; request++, nowMs += 40_000) {
      sender.sendRequest(payloadOf(request), nowMs);
    }

    assertThat(inFlight).isEmpty();
  }

  @Test
  void aLostRequestComesBeforeWhatFollowsItUp() {
    int sent = 0;
    for (; sent < 10; nowMs += 10_000) {
      sender.sendRequest(payloadOf(sent++), nowMs);
      settle();
    }

    sender.sendRequest(payloadOf(sent++), nowMs);
    assertThat(inFlight).hasSize(1);
    inFlight.clear();
    send(sent++, false);
    settle();

    assertThat(received).containsExactlyElementsOf(IntStream.range(0, sent).boxed().toList());
  }

  @Test
  void silenceIsAskedAboutUnlessItFollowsARequest() {
    ArrayDeque<Runnable> timers = new ArrayDeque<>();
    DatagramLossDetector detector =
        new DatagramLossDetector(
            reorderBuffer, () -> nowMs, (delayMs, task) -> timers.add(task), replies::add);
    for (boolean isRequest : List.of(true, false)) {
      detector.onDatagram(0);
      detector.onRead(isRequest);
      nowMs += LinkTimeouts.SILENCE_MS;
      timers.remove().run();

      assertThat(replies).hasSize(isRequest ? 0 : 1);
    }
  }

  /** Its sender wakes from a stall, and beats before it reads that it was missed. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyADatagramThatNeverComesMovesTheLinkToItsStream(boolean comes) {
    ArrayDeque<Runnable> timers = new ArrayDeque<>();
    DatagramLossDetector detector =
        new DatagramLossDetector(
            reorderBuffer, () -> nowMs, (delayMs, task) -> timers.add(task), replies::add);
    int sent = beat(0, 10);
    detector.onDatagram(sent - 1);
    nowMs += LinkTimeouts.SILENCE_MS - 500;
    send(sent++, true);
    nowMs += 500;
    timers.remove().run();
    Datagram missed = inFlight.remove(0);
    readReply();
    if (comes) {
      land(missed);
      detector.onDatagram(missed.number());
    }
    settle();

    streamed = 0;
    sent = beat(sent, 20);
    assertThat(streamed).isEqualTo(comes ? 0 : 20);
    assertThat(received).containsExactlyElementsOf(IntStream.range(0, sent).boxed().toList());
  }

  @Test
  void aLateDatagramDoesNotUndoAWithdrawal() {
    int sent = beat(0, 10);
    send(sent++, true);
    assertThat(sender.repeatFrom(sent - 1, nowMs)).isTrue();
    sender.keepToStream(nowMs);
    sender.onFound(sent - 1);
    settle();

    streamed = 0;
    beat(sent, 20);
    assertThat(streamed).isEqualTo(20);
  }

  /** Returns the number of the next. */
  private int beat(int first, int count) {
    for (int beat = first; beat < first + count; beat++, nowMs += 500) {
      send(beat, true);
      settle();
    }
    return first + count;
  }

  @Test
  void withoutDatagramsNoBeatWaits() {
    for (int beat = 0; beat < 1_000; beat++, nowMs += 500) {
      send(beat, true);
      readStream();
      assertThat(received).hasSize(beat + 1);
    }
    assertThat(inFlight).hasSizeLessThan(10);
  }

  private void send(int number, boolean routine) {
    sender.send(payloadOf(number), routine, nowMs);
  }

  private static byte[] payloadOf(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private void settle() {
    inFlight.forEach(this::land);
    inFlight.clear();
    while (!stream.isEmpty() || !replies.isEmpty() || reorderBuffer.hasNewHole()) {
      readStream();
      askForHole();
      readReply();
    }
  }

  private void land(Datagram datagram) {
    reorderBuffer.fromDatagram(datagram.number(), datagram.payload());
    reorderBuffer.confirmation(nowMs).ifPresent(replies::add);
  }

  private void askForHole() {
    if (reorderBuffer.hasNewHole()) {
      replies.add(reorderBuffer.askForHole());
    }
  }

  private void readStream() {
    Object frame = stream.poll();
    if (frame instanceof Signal.Jump jump) {
      reorderBuffer.jump(jump.number());
    } else if (frame instanceof byte[] payload) {
      reorderBuffer.fromStream(payload);
    }
  }

  private void readReply() {
    Signal reply = replies.poll();
    if (reply instanceof Signal.Confirmation confirmation) {
      sender.confirm(confirmation.number(), nowMs);
    } else if (reply instanceof Signal.Missing missing) {
      sender.repeatFrom(missing.number(), nowMs);
    } else if (reply instanceof Signal.Found found) {
      sender.onFound(found.number());
    }
  }

  @Override
  public void stream(byte[] payload) {
    streamed++;
    stream.add(payload);
  }

  @Override
  public void signal(Signal signal) {
    stream.add(Signal.decode(Signal.encode(signal)));
  }

  @Override
  public void datagram(long number, byte[] payload) {
    inFlight.add(new Datagram(number, payload));
  }
}
