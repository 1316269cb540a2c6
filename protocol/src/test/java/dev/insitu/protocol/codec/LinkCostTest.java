package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What records cost on a new link, learning included. A comment gives the entropy in bytes. */
class LinkCostTest {
  private final SiteTraffic site = new SiteTraffic();
  private final LinkEncoder encoder = new LinkEncoder(SiteTraffic.BEAT_MS);

  @Test
  void anEmptyBeatIsOneByteOfUpkeep() {
    bytesPerRecord(5, () -> site.claims(1, site.anyOf(20_000)));
    for (int beat = 0; beat < 1000; beat++) {
      assertThat(encoder.encode(site.pushes(0, site.hexIds()))).hasSize(1);
      assertThat(encoder.lastRecordBytes()).isZero();
    }
  }

  @Test
  void aLoneClaim() {
    // The key is 1.8, and that this beat of some 30 has a claim is 0.6.
    assertThat(bytesPerRecord(10_000, () -> site.claims(0.03, site.anyOf(20_000)))).isLessThan(3.1);
  }

  @Test
  void aLoneClaimOfAKeySeenBefore() {
    Supplier<String> keys = site.residents(50, site.anyOf(30_000_000));
    assertThat(bytesPerRecord(10_000, () -> site.claims(0.03, keys))).isLessThan(2.4);
  }

  @Test
  void manyClaimsInABeat() {
    // The key is 3.1, less 0.5 for the order.
    assertThat(bytesPerRecord(200, () -> site.claims(50, site.anyOf(30_000_000)))).isLessThan(2.7);
  }

  @Test
  void claimsFromSeveralNumberingPlans() {
    // The key is 2.7.
    assertThat(bytesPerRecord(1000, () -> site.claims(5, site.manyPlans()))).isLessThan(3);
  }

  @Test
  void claimsOfHexadecimalIds() {
    // The key is 8.
    assertThat(bytesPerRecord(1000, () -> site.claims(5, site.hexIds()))).isLessThan(8.3);
  }

  @Test
  void everyEventOfABusySite() {
    Supplier<String> keys = site.residents(75_000, site.anyOf(30_000_000));
    assertThat(bytesPerRecord(20, () -> site.pushes(2500, keys))).isLessThan(4.6);
  }

  @Test
  void answersToPulls() {
    assertThat(bytesPerRecord(20, () -> site.answer(40, site.anyOf(20_000).get()))).isLessThan(3.7);
  }

  @Test
  void lonePulls() {
    var clock = LongStream.iterate(1_800_000_000_000L, timeMs -> timeMs + 7000).iterator();
    Supplier<Message> pull =
        () -> {
          long fromMs = Time.floor(clock.nextLong());
          String key = site.anyOf(20_000).get();
          long untilMs = fromMs + 160 * Time.GRAIN_MS;
          return new Message.Requests(
              true, List.of(new Request.Pull(1, key, 0, fromMs, untilMs, WeightLevel.NONE, 0)));
        };
    assertThat(bytesPerRecord(300, pull)).isLessThan(3);
  }

  @Test
  void pullsUnderRulesWithOtherWindows() {
    var clock = LongStream.iterate(1_800_000_000_000L, timeMs -> timeMs + 700).iterator();
    Supplier<Message> pulls =
        () -> {
          long nowMs = clock.nextLong();
          String key = site.anyOf(20_000).get();
          List<Request> ofRules = new ArrayList<>();
          for (int rule = 0; rule < 3; rule++) {
            long fromMs = Time.floor(nowMs - (300_000L << rule));
            long untilMs = Time.ceil(nowMs + (300_000L << rule));
            ofRules.add(new Request.Pull(1, key, rule, fromMs, untilMs, WeightLevel.NONE, 0));
          }
          return new Message.Requests(true, ofRules);
        };
    // A third of the key is 0.6.
    assertThat(bytesPerRecord(300, pulls)).isLessThan(1.3);
  }

  private double bytesPerRecord(int messages, Supplier<Message> next) {
    double bytes = 0;
    int records = 0;
    for (int i = 0; i < messages; i++) {
      encoder.encode(next.get());
      bytes += encoder.lastRecordBytes();
      records += encoder.lastRecords();
    }
    return bytes / records;
  }

  @Test
  void aPushDoesNotRepeatTheTextsOfItsKey() {
    Random random = new Random(1);
    List<Statement> bare = new ArrayList<>();
    List<Statement> whole = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      String caller = "+3859" + random.nextInt(10_000_000, 40_000_000);
      String callee = "+3851" + random.nextInt(10_000_000, 40_000_000);
      String key = "[\"%s\",\"%s\"]".formatted(caller, callee);
      bare.add(new Statement.Push(0, key, i, 1, -1, List.of(Value.ABSENT, Value.ABSENT)));
      whole.add(
          new Statement.Push(
              0, key, i, 1, -1, List.of(new Value.Text(caller), new Value.Text(callee))));
    }
    byte[] coded = encodeAlone(whole);

    assertThat(coded.length - encodeAlone(bare).length).isLessThan(whole.size() / 4);
    assertThat(((Message.Reports) new LinkDecoder(500).decode(coded)).statements())
        .containsExactlyInAnyOrderElementsOf(whole);
  }

  private static byte[] encodeAlone(List<Statement> statements) {
    return new LinkEncoder(500)
        .encode(new Message.Reports(-1, false, 0, 1, 1, 0, 1, false, statements));
  }
}
