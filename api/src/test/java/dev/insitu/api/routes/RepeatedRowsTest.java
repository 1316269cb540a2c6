package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.routes.TestClient.Answer;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.log.SavedBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a client is told of repeats and of bad rows. */
class RepeatedRowsTest {
  private static final List<Schema> STREAMS =
      Script.parse(
              """
              CREATE STREAM cdr (id TEXT, n INT) UNIQUE (id);
              CREATE STREAM plain (id TEXT, n INT);""")
          .streams();
  private static final String ID = "00112233445566778899aabbccddeeff";

  /** Its batches go to a real site. */
  private static final class SiftingSite extends FakeSite {
    private final Queue<byte[]> log = new ArrayDeque<>();
    private final Site member =
        new Site(
            "a",
            new Topology(
                List.of(new Topology.Group("s0", List.of("a"))),
                List.of(new Topology.Group("t0", List.of("c0"))),
                500),
            Network.NOWHERE,
            entry -> completedFuture(log.add(entry)));
    private long index;
    volatile FeatureLevel level = FeatureLevel.NEWEST;

    SiftingSite() {
      member.onLeadership(true);
      poll();
      member.receive("c0", new Message.Catalog(1, START_MS, STREAMS, List.of()));
      poll();
    }

    private void poll() {
      member.poll(START_MS);
      while (!log.isEmpty()) {
        member.apply(index++, log.remove());
      }
    }

    @Override
    public List<Schema> streams() {
      return STREAMS;
    }

    @Override
    public FeatureLevel level() {
      return level;
    }

    @Override
    public synchronized CompletableFuture<Receipt> save(Batch batch, String source) {
      byte[] entry = member.entryFor(List.of(BatchCodec.encode(batch)), START_MS);
      return completedFuture(BatchCodec.receipts(member.apply(index++, entry)).get(0));
    }

    @Override
    public synchronized CompletableFuture<Optional<Receipt>> receiptFor(Batch.Identity identity) {
      return completedFuture(member.receiptFor(identity));
    }

    @Override
    public Optional<Seen> seenOf(SavedBatch saved) {
      return Optional.of(new Seen(saved.firstSeq(), 0, 0));
    }
  }

  private final SiftingSite site = new SiftingSite();
  private final HttpServer server;
  private final TestClient client;

  RepeatedRowsTest() throws IOException {
    server = Api.forSite(TestClient.settings(HttpLimits.DEFAULT), site);
    client = new TestClient(server);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  private Answer post(String stream, String query, String body, String... headers) {
    return client.call(
        "POST",
        "/v1/streams/" + stream + "/events" + query,
        body,
        Stream.concat(Stream.of("Content-Type", "text/csv"), Stream.of(headers))
            .toArray(String[]::new));
  }

  @Test
  void aReceiptCountsTheRepeatsAndNamesNoBatchIfNoneWasSaved() {
    Answer first = post("cdr", "", "id,n\na,1\nb,2\na,1\n");
    Answer again = post("cdr", "", "id,n\nb,2\n");

    assertThat(first.body()).contains("\"first\":0,\"count\":2,").endsWith("\"repeats\":1}");
    assertThat(first.response().headers().firstValue("Seen")).isPresent();
    assertThat(again.body()).contains("\"first\":2,\"count\":0,").endsWith("\"repeats\":1}");
    assertThat(again.response().headers().firstValue("Seen")).isEmpty();
  }

  /** The conflicts are found after the other bad rows, and lie between them. */
  @Test
  void aLongReceiptHasAllItsRowsInOrderAndIsTheSameForARepeat() {
    String body = "id,n\na,1\n" + "a,2\nb,\u010d\n".repeat(10_000);
    Answer first = post("cdr", "?rejects=skip", body, "Idempotency-Key", "k");

    assertThat(first.json().get("rejected").findValues("line"))
        .map(JsonNode::asInt)
        .isEqualTo(IntStream.range(3, 20_003).boxed().toList());
    assertThat(first.json().get("rejected").get(19_999).get("reason").asText()).contains("\u010d");
    assertThat(first.response().headers().firstValue("Seen")).isPresent();
    assertThat(post("cdr", "?rejects=skip", body, "Idempotency-Key", "k").body())
        .isEqualTo(first.body());
  }

  @Test
  void aConflictGets409AndAnUnknownOldRow400() {
    post("cdr", "", "id,n\na,1\n");
    Answer conflict = post("cdr", "", "id,n\nb,1\na,2\n");
    Answer old = post("cdr", "", "time,id,n\n,b,1\n,a,1\n5,c,1\n");

    assertThat(List.of(conflict.status(), old.status())).containsExactly(409, 400);
    assertThat(conflict.json().get("line").asInt()).isEqualTo(3);
    assertThat(old.json().get("detail").asText()).startsWith("line 4: time 5 is too old");
    assertThat(post("cdr", "", "id,n\nb,1\n").json().get("count").asInt()).isEqualTo(1);
  }

  @Test
  void skippedRowsOfEveryKindAreListedInOrderAndAgainForARetry() {
    post("cdr", "", "id,n\na,1\n");
    String body = "time,id,n\n,a,2\n,b,x\n5,c,1\n,d,1\n,e\n,a,1\n";
    Answer answer = post("cdr", "?rejects=skip", body, "Idempotency-Key", "k");

    assertThat(answer.body()).contains("\"count\":1,", "\"repeats\":1,");
    assertThat(answer.json().findValues("line")).map(JsonNode::asInt).containsExactly(2, 3, 4, 6);
    assertThat(post("cdr", "?rejects=skip", body, "Idempotency-Key", "k").body())
        .isEqualTo(answer.body());
  }

  @Test
  void aRowThatBringsAKnownIdIsARepeatWhateverItsValues() {
    assertThat(post("plain", "", "id,n\na,1\n").body()).doesNotContain("repeats", "rejected");
    post("plain", "", "@id,id,n\n" + ID + ",a,1\n");

    assertThat(post("plain", "?rejects=skip", "time,@id,id,n\n5," + ID + ",a,2\n,,a,1\n").body())
        .contains("\"count\":1,")
        .endsWith("\"repeats\":1,\"rejected\":[]}");
    assertThat(post("plain", "", "@id,id,n\n7,a,1\n").body()).contains("32 hex digits");
  }

  @Test
  void belowLevel15NoIdIsTakenAndNoRowSkipped() {
    assertThat(client.get("/v1/streams/cdr").body())
        .contains("\"unique\":[\"id\"],\"row_ids\":true");
    assertThat(post("plain", "?rejects=all", "id,n\na,1\n").status()).isEqualTo(400);
    site.level = FeatureLevel.V14;

    assertThat(client.get("/v1/streams/plain").body()).doesNotContain("row_ids");
    assertThat(post("plain", "", "@id,id,n\n" + ID + ",a,1\n").body()).contains("unknown column");
    assertThat(post("plain", "?rejects=skip", "id,n\na,1\n").status()).isEqualTo(400);
    site.behind = true;
    assertThat(post("plain", "?rejects=skip", "id,n\na,1\n").status()).isEqualTo(503);
  }
}
