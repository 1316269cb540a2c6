package dev.insitu.server.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.SignedTokenFact;
import dev.insitu.protocol.proto.TokenFact;
import dev.insitu.protocol.proto.TokenSync;
import dev.insitu.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two coordinators and some members, on a network that may lose and reorder messages. */
class TokenExchangeTest {
  private static final long STEP_MS = 100;
  private static final List<String> COORDINATORS = List.of("c0", "c1");

  private record Letter(String from, String to, TokenSync sync) {}

  private final Map<String, TokenExchange> nodes = new TreeMap<>();
  private final List<Letter> onTheWay = new ArrayList<>();
  private final Random random = new Random(1);
  private final List<String> members = IntStream.range(0, 20).mapToObj(i -> "m" + i).toList();
  private String cutOff = "";
  private double loss;
  private long nowMs;
  private long letters;

  TokenExchangeTest() {
    Stream.concat(COORDINATORS.stream(), members.stream())
        .forEach(name -> start(name, TokenBook.EMPTY));
    run(3_000);
  }

  @Test
  void aFactTakesOneTripAndThenAllAreSilent() {
    nodes.get("c0").learn(List.of(fact(1, "signed")));
    run(2 * STEP_MS);
    assertThat(nodes.values()).allMatch(node -> node.book().revocationOf("1").isPresent());
    assertSilence();
  }

  @Test
  void allEndWithEveryFactThroughLossAndRestores() {
    loss = 0.3;
    List<TokenBook> copies = new ArrayList<>(List.of(TokenBook.EMPTY));
    for (int number = 0; number < 200; number++) {
      nodes.get("c0").learn(List.of(fact(number, "signed")));
      copies.add(nodes.get("c1").book());
      start(
          random.nextInt(4) == 0 ? "c1" : members.get(random.nextInt(members.size())),
          copies.get(random.nextInt(copies.size())));
      run(random.nextInt(1_000));
    }
    loss = 0;
    assertSilence();
    COORDINATORS.forEach(name -> start(name, TokenBook.EMPTY));
    for (int step = 0; step < 100; step++) {
      run(STEP_MS);
      assertThat(nodes.values())
          .allMatch(node -> !node.isCurrent() || node.book().ids().size() == 200);
    }
    assertThat(nodes.values()).allMatch(TokenExchange::isCurrent);
    assertSilence();
  }

  @Test
  void restoredCoordinatorsHearEveryMemberBeforeTheyTakeTokens() {
    start("m19", TokenBook.EMPTY.with(List.of(fact(1, "signed"))));
    COORDINATORS.forEach(name -> start(name, TokenBook.EMPTY));
    for (int step = 0; step < 30; step++) {
      run(STEP_MS);
      assertThat(COORDINATORS)
          .map(nodes::get)
          .allMatch(node -> !node.isCurrent() || node.book().revocationOf("1").isPresent());
    }
    assertThat(nodes.values()).allMatch(TokenExchange::isCurrent);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void restoredCoordinatorsTakeNoTokenWhoseRevocationOnlyASilentMemberHolds() {
    start("m19", TokenBook.EMPTY.with(List.of(fact(1, "signed"))));
    cutOff = "m19";
    COORDINATORS.forEach(name -> start(name, TokenBook.EMPTY));
    run(2 * TokenExchange.MEMBERS_GRACE_MS);
    TokenExchange restored = nodes.get("c0");
    boolean takesIt = restored.isCurrent() && restored.book().revocationOf("1").isEmpty();

    cutOff = "";
    run(3_000);

    assertThat(restored.book().revocationOf("1")).isPresent();
    KnownBug.breaks(() -> assertThat(takesIt).isFalse());
  }

  @Test
  void aNodeThatIsHalfwayKnowsNoTokenWithoutItsRevocation() {
    for (int number = 0; number < 100; number++) {
      SignedTokenFact addition =
          fact(number, "signed").toBuilder()
              .setFact(TokenFact.newBuilder().setDigest("" + number).build().toByteString())
              .build();
      nodes.get("c0").learn(List.of(addition, fact(number, "signed")));
    }
    assertSilence();
    start("m0", TokenBook.EMPTY);
    for (int step = 0; step < 100; step++) {
      run(STEP_MS);
      TokenBook book = nodes.get("m0").book();
      assertThat(book.added()).allMatch(fact -> book.revocationOf(fact.getDigest()).isPresent());
    }
    assertThat(nodes.get("m0").book().added()).hasSize(100);
  }

  @Test
  void aFactThatNoCoordinatorSignedSpreadsNowhereAndCausesNoRace() {
    start("m0", TokenBook.EMPTY.with(List.of(fact(1, "made up"))));
    run(3_000);
    letters = 0;
    run(10 * TokenExchange.RETRY_MS);
    assertThat(nodes.get("c0").book().isEmpty()).isTrue();
    assertThat(letters).isLessThanOrEqualTo(10L * 4 * COORDINATORS.size());
  }

  @Test
  void factsThatCannotBeCheckedHoldBackNoOthers() {
    TokenBook book =
        TokenBook.EMPTY.with(
            IntStream.range(0, 100).mapToObj(i -> fact(i, i < 10 ? "signed" : "lapsed")).toList());
    start("m0", book);
    run(10 * TokenExchange.RETRY_MS);
    assertThat(nodes.get("c0").book().ids()).hasSize(10);
  }

  @Test
  void factsThatWereRenewedComeBackAfterALossAndThenAllAreSilent() {
    TokenExchange first = nodes.get("c0");
    first.learn(IntStream.range(0, 50).mapToObj(i -> fact(i, "lapsed")).toList());
    for (String signature : List.of("lapsed", "signed")) {
      first.learn(
          first.book().renewals("lapsed"::equals).stream()
              .map(
                  it ->
                      SignedTokenFact.newBuilder()
                          .setFact(it.toByteString())
                          .setSignature(signature)
                          .build())
              .toList());
    }
    assertThat(first.book().renewals("lapsed"::equals)).isEmpty();
    assertSilence();

    COORDINATORS.forEach(name -> start(name, TokenBook.EMPTY));
    run(30_000);

    assertThat(nodes.values())
        .allMatch(node -> node.isCurrent() && node.book().ids().size() == 150);
    assertSilence();
  }

  @Test
  void thousandsOfTokensAreRevokedEverywhereInAFewTrips() {
    List<String> digests = IntStream.range(0, 2_000).mapToObj("%064x"::formatted).toList();
    nodes
        .get("c0")
        .learn(
            TokenBook.revocationsOf(digests, TokenExchange.DIGESTS_A_FACT).stream()
                .map(it -> SignedTokenFact.newBuilder().setFact(it.build().toByteString()))
                .map(it -> it.setSignature("signed").build())
                .toList());

    run(2_000);

    for (TokenExchange node : nodes.values()) {
      assertThat(digests).allMatch(digest -> node.book().revocationOf(digest).isPresent());
    }
  }

  @Test
  void aDamagedLineOfTheFileCostsOnlyItsOwnFact(@TempDir Path folder) throws IOException {
    new TokenFile(folder).save(TokenBook.EMPTY.with(List.of(fact(1, "signed"), fact(2, "signed"))));
    assertThat(new TokenFile(folder).read().ids()).hasSize(2);
    byte[] bytes = Files.readAllBytes(folder.resolve("tokens"));
    bytes[3] ^= 1;
    Files.write(folder.resolve("tokens"), bytes);
    assertThat(new TokenFile(folder).read().ids()).hasSize(1);
  }

  private void assertSilence() {
    run(10_000);
    letters = 0;
    run(60_000);
    assertThat(letters).isZero();
  }

  private static SignedTokenFact fact(int number, String signature) {
    return SignedTokenFact.newBuilder()
        .setFact(
            TokenFact.newBuilder().setDigest("" + number).setRevoked(true).build().toByteString())
        .setSignature(signature)
        .build();
  }

  private void start(String name, TokenBook book) {
    boolean coordinator = COORDINATORS.contains(name);
    TokenExchange node =
        new TokenExchange(
            book,
            (to, message) ->
                onTheWay.add(
                    new Letter(name, to, ((Message.Envelope) message).body().getTokenSync())),
            (from, fact) -> fact.getSignature().equals("signed"),
            peer -> coordinator && members.contains(peer),
            peer -> coordinator && members.contains(peer),
            coordinator);
    node.follow(
        Stream.concat(COORDINATORS.stream(), members.stream().filter(member -> coordinator))
            .filter(peer -> !peer.equals(name))
            .toList());
    nodes.put(name, node);
  }

  private void run(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; nowMs += STEP_MS) {
      List<Letter> arriving = new ArrayList<>(onTheWay);
      onTheWay.clear();
      letters += arriving.size();
      Collections.shuffle(arriving, random);
      for (Letter letter : arriving) {
        if (random.nextDouble() >= loss && !List.of(letter.from(), letter.to()).contains(cutOff)) {
          nodes.get(letter.to()).receive(letter.from(), letter.sync(), nowMs);
        }
      }
      nodes.values().forEach(node -> node.poll(nowMs));
    }
  }
}
