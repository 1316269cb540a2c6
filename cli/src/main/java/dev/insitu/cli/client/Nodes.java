package dev.insitu.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.cli.Output;
import dev.insitu.host.config.Urls;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Nodes of which any can serve a call. They are tried in turn, for as long as a failover takes. */
public final class Nodes {
  public static final long LONG_POLL_MS = 5_000;

  private static final Duration CALL_LIMIT = Duration.ofMillis(LONG_POLL_MS + 3_000);
  private static final Duration GIVE_UP = Duration.ofSeconds(10);
  private static final long RETRY_PAUSE_MS = 200;
  private static final long SLOWEST_UPLOAD_BYTES_PER_SECOND = 50_000;

  /** A DECIMAL may have more digits than a double. */
  private static final ObjectReader EXACT_JSON =
      Output.JSON.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /** A node has answered that the call is at fault, with this problem document. */
  public static final class Refused extends IllegalArgumentException {
    public final transient JsonNode problem;

    Refused(JsonNode problem) {
      super(problem.path("detail").asText());
      this.problem = problem;
    }
  }

  /** A node has answered that it did nothing, since there is too much to do. */
  public static final class Overloaded extends IOException {
    /** If above 0, the batch is too costly ever to be taken, and parts of this size are not. */
    public final int maxEvents;

    Overloaded(JsonNode problem) {
      super(problem.path("detail").asText());
      maxEvents = problem.path("max_events").asInt();
    }
  }

  /** All nodes have been tried. */
  public static final class NoneServes extends IOException {
    public final boolean anyTimedOut;

    NoneServes(String message, IOException last, boolean anyTimedOut) {
      super(message, last);
      this.anyTimedOut = anyTimedOut;
    }
  }

  /** Gives the token to show now. */
  interface Bearer {
    String token() throws IOException;
  }

  private final List<String> urls;
  private final Bearer token;
  private final HttpClient http;
  private int preferred;

  public Nodes(List<String> urls, String token, @Nullable Path authority) throws IOException {
    this(urls, () -> token, authority);
  }

  Nodes(List<String> urls, Bearer token, @Nullable Path authority) throws IOException {
    this.urls = urls.stream().map(url -> url.replaceFirst("/$", "")).toList();
    for (String url : urls) {
      Optional<String> advice = Urls.adviceFor(url);
      if (advice.isPresent()) {
        throw new IOException(url + ": " + advice.get());
      }
    }
    this.token = token;
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    http = (authority == null ? client : client.sslContext(trusting(authority))).build();
  }

  public static String segment(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  public JsonNode get(String path) throws IOException, InterruptedException {
    return call("GET", path, "");
  }

  /** The call must be safe to repeat. Headers are given as names and values in turn. */
  public JsonNode call(String method, String path, String body, String... headers)
      throws IOException, InterruptedException {
    return call(method, path, HttpRequest.BodyPublishers.ofString(body), CALL_LIMIT, headers);
  }

  /** Makes a change at most once, and never over one that is asked for later. */
  public JsonNode change(String method, String path, String body, String... headers)
      throws IOException, InterruptedException {
    return call(method, path, body, headersOfNewChange(headers));
  }

  /**
   * Likewise puts a list's file, of which a large one may take minutes to be confirmed. Dates leave
   * the order of two changes open for half a second, so it also names the list's present version.
   */
  public JsonNode upload(String path, Query query, Path file)
      throws IOException, InterruptedException {
    String seenMs = "0";
    try {
      seenMs = get(path).path("changed_at").asText(seenMs);
    } catch (Refused refused) {
      if (refused.problem.path("status").asInt() != 404) {
        throw refused;
      }
    }
    return uploadAsOf(query.on(path), file, Long.parseLong(seenMs));
  }

  /** The same, under all edits that were made after an instant. */
  public JsonNode uploadAsOf(String path, Path file, long seenMs)
      throws IOException, InterruptedException {
    return upload(
        path,
        file,
        clusterTime(),
        "Content-Type",
        "text/plain",
        "Seen-Changed-At",
        Long.toString(seenMs));
  }

  /** The same, as if it had been asked for at an earlier instant. */
  public JsonNode upload(String path, Path file, long askedMs)
      throws IOException, InterruptedException {
    return upload(path, file, Optional.of(Long.toString(askedMs)), "Content-Type", "text/plain");
  }

  private JsonNode upload(String path, Path file, Optional<String> askedMs, String... headers)
      throws IOException, InterruptedException {
    Duration limit = uploadLimit(Files.size(file));
    return call(
        "PUT",
        path,
        HttpRequest.BodyPublishers.ofFile(file),
        limit,
        headersOfChange(askedMs, headers));
  }

  /** Adds the headers that all tries of one change share: its identity, and cluster time. */
  public String[] headersOfNewChange(String... headers) throws IOException, InterruptedException {
    return headersOfChange(clusterTime(), headers);
  }

  private static String[] headersOfChange(Optional<String> askedMs, String... headers) {
    List<String> all = new ArrayList<>(List.of(headers));
    all.addAll(List.of("Idempotency-Key", UUID.randomUUID().toString()));
    askedMs.ifPresent(atMs -> all.addAll(List.of("Asked-At", atMs)));
    return all.toArray(String[]::new);
  }

  /** Empty if no node knows it. They then refuse the change itself, and say why. */
  public Optional<String> clusterTime() throws IOException, InterruptedException {
    for (int asked = 0; asked < urls.size(); asked++) {
      JsonNode nowMs = get("/v1/streams").get("now");
      if (nowMs != null) {
        return Optional.of(nowMs.asText());
      }
      preferNext();
    }
    return Optional.empty();
  }

  private JsonNode call(
      String method, String path, HttpRequest.BodyPublisher body, Duration limit, String... headers)
      throws IOException, InterruptedException {
    return inTurn(
        url -> {
          HttpRequest.Builder request = request(url, path).timeout(limit).method(method, body);
          return send((headers.length == 0 ? request : request.headers(headers)).build());
        });
  }

  /** Posts a protobuf, whose answer may wait out a failover. */
  public JsonNode post(String path, byte[] body) throws IOException, InterruptedException {
    return call(
        "POST",
        path,
        HttpRequest.BodyPublishers.ofByteArray(body),
        uploadLimit(body.length),
        "Content-Type",
        "application/x-protobuf");
  }

  private static Duration uploadLimit(long bytes) {
    return GIVE_UP.multipliedBy(3).plusSeconds(bytes / SLOWEST_UPLOAD_BYTES_PER_SECOND);
  }

  /** Copies an answer of any size from one node. */
  public void download(String url, String path, OutputStream to)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response = exchange(request(url, path).build(), to);
    if (response.statusCode() != 200) {
      answerOf(response);
    }
  }

  /** What is tried at one node. */
  public interface Attempt<T> {
    T at(String url) throws IOException, InterruptedException;
  }

  public <T> T inTurn(Attempt<T> call) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    boolean anyTimedOut = false;
    for (int attempt = 1; ; attempt++) {
      String url = urls.get(preferred);
      try {
        return call.at(url);
      } catch (IOException failure) {
        if (failure instanceof Overloaded overloaded && overloaded.maxEvents > 0) {
          throw overloaded;
        }
        anyTimedOut |= failure instanceof HttpTimeoutException;
        preferNext();
        if (attempt >= urls.size() && System.nanoTime() - startNanos > GIVE_UP.toNanos()) {
          String reason = failure.getMessage() == null ? "can't connect" : failure.getMessage();
          throw new NoneServes(
              "no node serves; the last was %s: %s".formatted(url, reason), failure, anyTimedOut);
        }
        Thread.sleep(RETRY_PAUSE_MS);
      }
    }
  }

  public int size() {
    return urls.size();
  }

  /** Asks all nodes at once, and returns the answers of those that give one. */
  public List<String> textFromEach(String path) throws IOException {
    List<CompletableFuture<String>> answers = new ArrayList<>();
    for (String url : urls) {
      answers.add(
          http.sendAsync(request(url, path).build(), HttpResponse.BodyHandlers.ofString())
              .orTimeout(2 * CALL_LIMIT.toMillis(), MILLISECONDS)
              .handle(
                  (response, failure) ->
                      response != null && response.statusCode() == 200 ? response.body() : ""));
    }
    return answers.stream().map(CompletableFuture::join).filter(text -> !text.isEmpty()).toList();
  }

  private HttpRequest.Builder request(String url, String path) throws IOException {
    try {
      return HttpRequest.newBuilder(URI.create(url + path))
          .timeout(CALL_LIMIT)
          .header("Authorization", "Bearer " + token.token());
    } catch (IOException failure) {
      throw new IOException("the sign-in can't be renewed: " + failure.getMessage(), failure);
    }
  }

  public void preferNext() {
    preferred = (preferred + 1) % urls.size();
  }

  private JsonNode send(HttpRequest request) throws IOException, InterruptedException {
    return answerOf(exchange(request, null));
  }

  private static JsonNode answerOf(HttpResponse<byte[]> response) throws IOException {
    JsonNode answer = EXACT_JSON.readTree(response.body());
    if (response.statusCode() == 200) {
      // A page of alerts has this as a field, and a receipt as a header.
      response
          .headers()
          .firstValue("Seen")
          .ifPresent(seen -> ((ObjectNode) answer).put("seen", seen));
      return answer;
    }
    boolean tooLarge = response.statusCode() == 400 || response.statusCode() == 413;
    if (response.statusCode() == 429 || tooLarge && answer.path("max_events").asInt() > 0) {
      throw new Overloaded(answer);
    }
    if (response.statusCode() >= 500) {
      throw new IOException(answer.path("detail").asText());
    }
    throw new Refused(answer);
  }

  /**
   * A request's own timeout ends with the answer's head, so this also watches the body arrive. The
   * body of a success goes to the sink, if there is one.
   */
  private HttpResponse<byte[]> exchange(HttpRequest request, @Nullable OutputStream sink)
      throws IOException, InterruptedException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    AtomicLong arrived = new AtomicLong();
    CompletableFuture<HttpResponse<byte[]>> answer =
        http.sendAsync(
            request,
            head ->
                HttpResponse.BodySubscribers.mapping(
                    HttpResponse.BodySubscribers.ofByteArrayConsumer(
                        part ->
                            part.ifPresent(
                                bytes ->
                                    arrived.addAndGet(
                                        write(
                                            sink != null && head.statusCode() == 200 ? sink : body,
                                            bytes)))),
                    whole -> body.toByteArray()));
    try {
      for (long seen = 0; ; seen = arrived.get()) {
        try {
          return answer.get(request.timeout().orElse(CALL_LIMIT).toMillis(), MILLISECONDS);
        } catch (TimeoutException slow) {
          if (arrived.get() == seen) {
            throw new HttpTimeoutException("request timed out");
          }
        }
      }
    } catch (ExecutionException failed) {
      throw failed.getCause() instanceof IOException cause
          ? cause
          : new IOException(failed.getCause());
    } finally {
      answer.cancel(true);
    }
  }

  private static int write(OutputStream to, byte[] bytes) {
    try {
      to.write(bytes);
      return bytes.length;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static SSLContext trusting(Path authority) throws IOException {
    try (InputStream pem = Files.newInputStream(authority)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException unreadable) {
      throw new IllegalArgumentException(authority + " holds no certificate");
    }
  }
}
