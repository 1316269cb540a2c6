package dev.insitu.lab.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/** Speaks to a cluster over HTTP, as any user would. Safe for concurrent use. */
public final class Client {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long READ_LIMIT_MS = 5_000;
  private static final long GIVE_UP_MS = 120_000;
  private static final long RETRY_PAUSE_MS = 25;

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final String authorization;
  private final List<LocalNode> nodes;

  /** The node has answered that trying again is no use. */
  public static final class Refused extends IOException {
    Refused(String message) {
      super(message);
    }
  }

  public Client(LocalCluster cluster) throws IOException {
    this(cluster.token(), cluster.nodes());
  }

  public Client(String token, List<LocalNode> nodes) {
    this.authorization = "Bearer " + token;
    this.nodes = nodes;
  }

  public List<String> sites() {
    return nodes.stream().map(LocalNode::site).filter(Objects::nonNull).distinct().toList();
  }

  public Group site(String site) {
    return new Group(nodes.stream().filter(node -> site.equals(node.site())).toList());
  }

  public Group coordinators() {
    return new Group(nodes.stream().filter(node -> node.site() == null).toList());
  }

  public JsonNode get(LocalNode node, String path) throws IOException, InterruptedException {
    return JSON.readTree(send(node, request(node, path, READ_LIMIT_MS)));
  }

  /** A read of the alert log by a client that has last seen this record. */
  JsonNode getAsWitness(LocalNode node, String path, String seen)
      throws IOException, InterruptedException {
    return JSON.readTree(send(node, request(node, path, READ_LIMIT_MS).header("Last-Seen", seen)));
  }

  String getText(LocalNode node, String path) throws IOException, InterruptedException {
    return new String(send(node, request(node, path, READ_LIMIT_MS)), StandardCharsets.UTF_8);
  }

  private HttpRequest.Builder request(LocalNode node, String path, long limitMs) {
    return HttpRequest.newBuilder(URI.create(node.url() + path))
        .header("Authorization", authorization)
        .timeout(Duration.ofMillis(limitMs));
  }

  private byte[] send(LocalNode node, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return exchange(node, request).body();
  }

  /** A receipt's header {@code Seen} becomes a field, as it is in a page of alerts. */
  private static JsonNode jsonOf(HttpResponse<byte[]> reply) throws IOException {
    JsonNode answer = JSON.readTree(reply.body());
    reply.headers().firstValue("Seen").ifPresent(seen -> ((ObjectNode) answer).put("seen", seen));
    return answer;
  }

  private HttpResponse<byte[]> exchange(LocalNode node, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> reply =
        http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    int status = reply.statusCode();
    if (status == 200) {
      return reply;
    }
    String message =
        "%s answered %d: %s"
            .formatted(node.name(), status, new String(reply.body(), StandardCharsets.UTF_8));
    throw status == 429 || status == 503 ? new IOException(message) : new Refused(message);
  }

  /** Nodes of which any can serve a request. It stays with the one that answered last. */
  public final class Group {
    public final List<LocalNode> members;
    private final AtomicInteger preferred = new AtomicInteger();

    private Group(List<LocalNode> members) {
      this.members = members;
    }

    public JsonNode get(String path) throws IOException, InterruptedException {
      return insist(path, READ_LIMIT_MS, request -> request);
    }

    public JsonNode put(String path, String text) throws IOException, InterruptedException {
      return insist(
          path, READ_LIMIT_MS, request -> request.PUT(HttpRequest.BodyPublishers.ofString(text)));
    }

    public JsonNode delete(String path) throws IOException, InterruptedException {
      return insist(path, READ_LIMIT_MS, HttpRequest.Builder::DELETE);
    }

    /** Tries the members in turn, and is twice as patient after each round. */
    JsonNode insist(String path, long firstLimitMs, UnaryOperator<HttpRequest.Builder> complete)
        throws IOException, InterruptedException {
      long giveUpMs = Clock.nowMs() + GIVE_UP_MS;
      int member = preferred.get();
      for (int attempt = 0; ; attempt++) {
        LocalNode node = members.get(member);
        long limitMs = firstLimitMs << Math.min(3, attempt / members.size());
        try {
          HttpResponse<byte[]> answer =
              exchange(node, complete.apply(request(node, path, limitMs)));
          preferred.set(member);
          return jsonOf(answer);
        } catch (Refused refused) {
          throw refused;
        } catch (IOException failure) {
          if (Clock.nowMs() > giveUpMs) {
            throw new IOException("no node of " + node.place() + " serves: " + failure, failure);
          }
          int failed = member;
          member = (member + 1) % members.size();
          preferred.compareAndSet(failed, member);
          Thread.sleep(RETRY_PAUSE_MS);
        }
      }
    }
  }
}
