package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.link.LinkContext;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.codec.link.RecordObserver;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LinkCodecTest {
  private static final int BEAT_MS = 500;
  private static final Statement CLAIM =
      new Statement.Claim(1, "+385900012345", Statement.ALL_RULES, 4096, 40);

  @Property(tries = 300)
  void everySequenceOfMessagesSurvives(@ForAll long seed) {
    List<Object> repeats = new ArrayList<>();
    LinkEncoder encoder = encoderThatNotes(repeats);
    LinkDecoder decoder = new LinkDecoder(BEAT_MS);
    Map<List<Long>, Set<Integer>> lanesByInstant = new HashMap<>();
    for (Message message : Samples.many(60, new Samples(seed)::message)) {
      repeats.clear();
      byte[] bytes = encoder.encode(message);
      assertThat((long) repeats.size())
          .isLessThanOrEqualTo(pushesAtInstantsOfOtherLanes(message, lanesByInstant));
      boolean pushesMayPass = !repeats.isEmpty();
      assertThat(inKeyOrder(decoder.decode(bytes), pushesMayPass))
          .isEqualTo(inKeyOrder(message, pushesMayPass));
      assertThat(encoder.lastRecords()).isEqualTo(recordsIn(message) - repeats.size());
      assertThat((long) encoder.lastRecordBytes())
          .isBetween(Math.min(1, recordsIn(message)), recordsIn(message) > 0 ? bytes.length : 0L);
    }
  }

  @Test
  void anEventIsOneRecordHoweverManyLanesPushIt() {
    Message message =
        reports(
            List.of(
                push(0, "+1", 60),
                push(0, "+2", 70),
                push(1, "+9", 60),
                push(1, "+9", 80),
                push(2, "+8", 60)));
    LinkEncoder encoder = new LinkEncoder(BEAT_MS);

    assertThat(inKeyOrder(new LinkDecoder(BEAT_MS).decode(encoder.encode(message))))
        .isEqualTo(inKeyOrder(message));
    assertThat(encoder.lastRecords()).isEqualTo(3);
  }

  /** Requests and answers cross each other, some requests are never answered, and some twice. */
  @Property(tries = 100)
  void answersThatReferToRequestsSurviveWhateverIsInFlight(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LinkContext coordinator = new LinkContext();
    LinkContext site = new LinkContext();
    LinkEncoder requestsOut = new LinkEncoder(BEAT_MS, coordinator, RecordObserver.NONE);
    LinkDecoder requestsIn = new LinkDecoder(BEAT_MS, site);
    LinkEncoder answersOut = new LinkEncoder(BEAT_MS, site, RecordObserver.NONE);
    LinkDecoder answersIn = new LinkDecoder(BEAT_MS, coordinator);
    ArrayDeque<byte[]> toSite = new ArrayDeque<>();
    ArrayDeque<Runnable> toCoordinator = new ArrayDeque<>();
    List<Request> received = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      int size = random.nextInt(20) == 0 ? 1500 : random.nextInt(1, 4);
      int action = random.nextInt(4);
      if (action == 0) {
        toSite.add(
            requestsOut.encode(
                new Message.Requests(
                    true,
                    Samples.many(
                        size,
                        () ->
                            new Request.Pull(
                                random.nextInt(2),
                                "k" + random.nextInt(2 * size),
                                random.nextInt(3),
                                random.nextInt(2),
                                9,
                                random.nextInt(2),
                                0)))));
      } else if (action == 1 && !toSite.isEmpty()) {
        received.addAll(((Message.Requests) requestsIn.decode(toSite.remove())).requests());
      } else if (action == 2 && !received.isEmpty()) {
        Message answers =
            reports(
                Samples.many(
                    size,
                    () -> {
                      Request.Pull pull =
                          (Request.Pull)
                              received.get(
                                  Math.max(0, received.size() - 1 - random.nextInt(2 * size)));
                      return new Statement.Limit(
                          pull.lane(),
                          pull.key(),
                          pull.rule(),
                          pull.fromMs(),
                          9 - random.nextInt(2),
                          random.nextInt(3));
                    }));
        byte[] bytes = answersOut.encode(answers);
        toCoordinator.add(
            () -> assertThat(inKeyOrder(answersIn.decode(bytes))).isEqualTo(inKeyOrder(answers)));
      } else if (!toCoordinator.isEmpty()) {
        toCoordinator.remove().run();
      }
    }
    toCoordinator.forEach(Runnable::run);
  }

  @Test
  void theLargestBatchSurvives() {
    Message message = reports(Collections.nCopies(LinkDecoder.MAX_BATCH, CLAIM));
    assertThat(new LinkDecoder(BEAT_MS).decode(encode(message))).isEqualTo(message);
  }

  @Test
  void whatTheDecoderWouldRefuseIsNotEncoded() {
    Statement wide = new Statement.Push(1, "k", 0, 0, 0, Collections.nCopies(1000, Value.ABSENT));
    Message relay = new Message.Relay("a", "b", new Message.Hello());
    for (Message message :
        List.of(
            reports(Collections.nCopies(LinkDecoder.MAX_BATCH + 1, CLAIM)),
            reports(Collections.nCopies(3000, wide)),
            reports(List.of(new Statement.Claim(1, "k", 0, 0, 64))),
            new Message.KeyQuery(1, "r", "k".repeat(Coder.MAX_TEXT_CHARS + 1)),
            new Message.Relay("a", "b", relay))) {
      assertThatThrownBy(() -> encode(message)).isInstanceOf(WireException.class);
    }
  }

  @Test
  void anEmptyOrPaddedFrameIsRefused() {
    byte[] bytes = encode(reports(List.of(CLAIM)));
    for (int length : new int[] {0, bytes.length + 2}) {
      assertThatThrownBy(() -> new LinkDecoder(BEAT_MS).decode(Arrays.copyOf(bytes, length)))
          .isInstanceOf(WireException.class);
    }
  }

  @Test
  void statementsWithoutAKeyAreUpkeep() {
    Steps steps = Steps.NONE;
    for (int i = 0; i < 60; i++) {
      steps = steps.set(i * i * 1001L, i * i * 1001L + 500, i);
    }
    LinkEncoder alone = new LinkEncoder(BEAT_MS);
    alone.encode(reports(List.of(CLAIM)));
    LinkEncoder mixed = new LinkEncoder(BEAT_MS);
    byte[] bytes = mixed.encode(reports(List.of(CLAIM, new Statement.Allowance(1, 0, steps))));
    assertThat(bytes.length).isGreaterThan(100);
    assertThat(mixed.lastRecordBytes() - alone.lastRecordBytes()).isBetween(0, 2);
  }

  private static byte[] encode(Message message) {
    return new LinkEncoder(BEAT_MS).encode(message);
  }

  /** A repeat is a push that is coded as a reference to another lane's push of the same event. */
  static LinkEncoder encoderThatNotes(List<Object> repeats) {
    return new LinkEncoder(
        BEAT_MS,
        new LinkContext(),
        (record, lane, rule, bytes) -> {
          if (record.getClass().getSimpleName().equals("Repeat")) {
            repeats.add(record);
          }
        });
  }

  private static Statement push(int lane, String key, long duration) {
    return new Statement.Push(
        lane, key, 4_000, 9, Statement.Push.NO_SEQ, List.of(new Value.Int(duration)));
  }

  private static Message reports(List<Statement> statements) {
    return new Message.Reports(Shards.ALL, false, 7, 8, 9, 0, 1, false, statements);
  }

  /** Sorts stably, so that only a change of order within a key makes a difference. */
  static Message inKeyOrder(Message message) {
    return inKeyOrder(message, false);
  }

  /** Only in a message that has repeats may pushes pass each other. */
  static Message inKeyOrder(Message message, boolean pushesMayPass) {
    Comparator<Statement> order =
        Comparator.comparing(s -> s.lane() + (s instanceof Statement.OfKey k ? "/" + k.key() : ""));
    if (message instanceof Message.Relay relay) {
      return new Message.Relay(
          relay.from(), relay.to(), inKeyOrder(relay.message(), pushesMayPass));
    } else if (message instanceof Message.Requests batch) {
      Comparator<Request> bySubject = Comparator.comparing(LinkCodecTest::subject);
      return new Message.Requests(
          batch.urgent(), batch.requests().stream().sorted(bySubject).toList());
    } else if (message instanceof Message.Reports reports) {
      return reports.share(
          reports.shards(),
          pushesMayPass
              ? withLeadingPushesSorted(reports.statements(), order)
              : reports.statements().stream().sorted(order).toList());
    } else if (message instanceof Message.Restatements restated) {
      return restated.share(
          restated.page().shards(), restated.statements().stream().sorted(order).toList());
    }
    return message;
  }

  /** The pushes that come before all else of their key may pass each other. */
  private static List<Statement> withLeadingPushesSorted(
      List<Statement> statements, Comparator<Statement> order) {
    List<Statement> sorted = new ArrayList<>(statements);
    sorted.sort(order);
    for (int first = 0, next = 0; first < sorted.size(); first = next) {
      while (next < sorted.size() && order.compare(sorted.get(first), sorted.get(next)) == 0) {
        next++;
      }
      long pushes =
          sorted.subList(first, next).stream().takeWhile(Statement.Push.class::isInstance).count();
      sorted.subList(first, first + (int) pushes).sort(Comparator.comparing(Statement::toString));
    }
    return sorted;
  }

  private static String subject(Request request) {
    return request.lane() + (request instanceof Request.OfKey ofKey ? "/" + ofKey.key() : "");
  }

  /** Only such a push can be another lane's copy of an event, which is no record of its own. */
  private static long pushesAtInstantsOfOtherLanes(
      Message message, Map<List<Long>, Set<Integer>> lanesByInstant) {
    Message content = message instanceof Message.Relay relay ? relay.message() : message;
    List<Statement> statements =
        content instanceof Message.Reports reports ? reports.statements() : List.of();
    long count = 0;
    for (Statement one :
        statements.stream().sorted(Comparator.comparingInt(Statement::lane)).toList()) {
      if (one instanceof Statement.Push push) {
        Set<Integer> lanes =
            lanesByInstant.computeIfAbsent(
                List.of(push.timeMs(), push.savedBeat()), instant -> new HashSet<>());
        lanes.add(push.lane());
        count += lanes.size() > 1 ? 1 : 0;
      }
    }
    return count;
  }

  private static long recordsIn(Message message) {
    if (message instanceof Message.Relay relay) {
      return recordsIn(relay.message());
    } else if (message instanceof Message.Reports reports) {
      return reports.statements().stream().filter(Statement.OfKey.class::isInstance).count();
    } else if (message instanceof Message.Requests batch) {
      return batch.requests().stream().filter(Request.OfKey.class::isInstance).count();
    } else if (message instanceof Message.Restatements restated) {
      return restated.statements().stream().filter(Statement.OfKey.class::isInstance).count();
    } else if (message instanceof Message.PendingAnswer answer) {
      return answer.page().windows().size();
    }
    return message instanceof Message.KeyQuery
            || message instanceof Message.KeyAnswer
            || message instanceof Message.PendingQuery
        ? 1
        : 0;
  }
}
