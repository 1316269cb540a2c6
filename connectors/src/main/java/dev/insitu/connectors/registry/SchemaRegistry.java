package dev.insitu.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.insitu.host.config.HttpEndpoint;
import dev.insitu.ingest.RecordJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;

/**
 * Reads values by the schemas of a registry with Confluent's interface, and asks for each once. A
 * registry that fails makes the source wait. Only what is wrong with a record or with its schema
 * makes a dead letter. One thread may use it.
 */
public final class SchemaRegistry {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MOST_KEPT = 1_000;
  private static final int MOST_REFERENCES = 100;

  /** A few bytes can stand for millions of empty items. */
  private static final int MOST_JSON_BYTES = 1 << 20;

  /**
   * The code by which a registry says that it has no such schema, and not that the URL is wrong.
   */
  private static final int NO_SUCH_SCHEMA = 40403;

  /** See {@link SchemaIsLate}. */
  public static final int MOST_ASKED_AHEAD = 1_000;

  /** By the authority that each trusts. A client has a thread, and Java 17 can't close one. */
  private static final Map<Optional<String>, HttpClient> CLIENTS = new ConcurrentHashMap<>();

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final JsonFactory WRITERS =
      JsonFactory.builder()
          .streamWriteConstraints(StreamWriteConstraints.builder().maxNestingDepth(100).build())
          .build();

  /** Writes one value as a JSON object. */
  interface Transcoder {
    void write(byte[] value, RecordWriter json) throws IOException;
  }

  /**
   * The registry denies an id, but may have it in a moment. Producers of rubbish have many ids, so
   * the caller should now ask for those of the next records too. Their times then run together.
   */
  public static final class SchemaIsLate extends UncheckedIOException {
    private SchemaIsLate(IOException cause) {
      super(cause);
    }
  }

  private interface Reader {
    RecordJson jsonOf(byte[] value) throws UnreadableValue;
  }

  private final HttpEndpoint endpoint;
  private final String topic;
  private final HttpClient http;
  private final Map<Integer, Reader> readers = new HashMap<>();

  private final UnknownSchemas unknown = new UnknownSchemas();

  public SchemaRegistry(HttpEndpoint endpoint, Optional<SSLContext> tls, String topic) {
    this.topic = topic;
    this.endpoint = endpoint;
    http = CLIENTS.computeIfAbsent(endpoint.authority(), authority -> newClient(tls));
  }

  private static HttpClient newClient(Optional<SSLContext> tls) {
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    return tls.map(client::sslContext).orElse(client).connectTimeout(TIMEOUT).build();
  }

  /**
   * Takes what follows a record's frame.
   *
   * @throws UncheckedIOException if the registry can't tell now
   */
  public RecordJson jsonOf(int schemaId, byte[] value) throws UnreadableValue {
    Reader reader = readers.get(schemaId);
    if (reader == null) {
      try {
        reader = fetch(schemaId);
      } catch (IOException failure) {
        throw new UncheckedIOException(
            explain(Objects.requireNonNullElse(failure.getMessage(), "it can't be reached")));
      }
      if (readers.size() == MOST_KEPT) {
        readers.clear();
      }
      readers.put(schemaId, reader);
    }
    return reader.jsonOf(value);
  }

  private Reader fetch(int id) throws IOException, UnreadableValue {
    JsonNode schema = schemaWith(id);
    Map<String, String> referenced = new LinkedHashMap<>();
    String type = schema.path("schemaType").asText("AVRO");
    if (type.equals("JSON")) {
      return RecordJson::withoutSchema;
    }
    addReferences(schema, referenced, new HashSet<>());
    String text = schema.get("schema").asText();
    try {
      Transcoder transcoder =
          switch (type) {
            case "AVRO" -> new AvroValues(text, referenced.values());
            case "PROTOBUF" -> new ProtobufValues(ProtoFiles.describe(text, referenced));
            default -> throw new IllegalArgumentException("its type is " + type);
          };
      return value -> transcode(transcoder, value, id);
    } catch (RuntimeException | StackOverflowError unusable) {
      return value -> {
        throw new UnreadableValue(
            "the schema %d can't be used: %s".formatted(id, shortened(unusable)));
      };
    }
  }

  private JsonNode schemaWith(int id) throws IOException, UnreadableValue {
    long nowNanos = System.nanoTime();
    JsonNode answer = get("/schemas/ids/" + id);
    if (!answer.has("schema")) {
      // Only a subject leads to another context than the default. A producer may use any subject.
      answer = get("/schemas/ids/%d?subject=%s-value".formatted(id, topic));
    }
    if (answer.has("schema")) {
      return answer;
    } else if (unknown.isLost(id, nowNanos)) {
      throw new UnreadableValue("the registry has no schema " + id);
    }
    throw new SchemaIsLate(explain("it does not have the schema %d yet".formatted(id)));
  }

  private IOException explain(String failure) {
    return new IOException("the schema registry at %s: %s".formatted(endpoint, failure));
  }

  /** Each comes after those that it refers to. */
  private void addReferences(JsonNode schema, Map<String, String> texts, Set<String> seen)
      throws IOException, UnreadableValue {
    for (JsonNode reference : schema.path("references")) {
      String name = reference.path("name").asText();
      if (seen.add(name)) {
        if (seen.size() > MOST_REFERENCES) {
          throw new UnreadableValue("its schema refers to over " + MOST_REFERENCES + " others");
        }
        String subject =
            URLEncoder.encode(reference.path("subject").asText(), UTF_8).replace("+", "%20");
        JsonNode other =
            get(
                "/subjects/%s/versions/%d?deleted=true"
                    .formatted(subject, reference.path("version").asInt()));
        addReferences(other, texts, seen);
        texts.put(name, other.path("schema").asText());
      }
    }
  }

  /** The answer has a schema, unless the registry says that there is none. */
  private JsonNode get(String path) throws IOException {
    String base = endpoint.origin() + endpoint.url().getRawPath().replaceFirst("/$", "");
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(base + path));
    endpoint.authorization().ifPresent(it -> request.header("Authorization", it));
    CompletableFuture<HttpResponse<String>> call =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    try {
      HttpResponse<String> answer = call.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      JsonNode body =
          answer.body().stripLeading().startsWith("{")
              ? JSON.readTree(answer.body())
              : JSON.createObjectNode();
      if (answer.statusCode() == 200
          ? !body.has("schema")
          : body.path("error_code").asInt() != NO_SUCH_SCHEMA) {
        throw new IOException("it answered %d, without a schema".formatted(answer.statusCode()));
      }
      return body;
    } catch (ExecutionException failure) {
      throw new IOException(Objects.requireNonNull(failure.getCause()).getMessage());
    } catch (TimeoutException silence) {
      throw new IOException("it did not answer in time");
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("this node is stopping");
    } finally {
      call.cancel(true);
    }
  }

  private static RecordJson transcode(Transcoder transcoder, byte[] value, int id)
      throws UnreadableValue {
    ByteArrayOutputStream bytes =
        new ByteArrayOutputStream(2 * value.length + 64) {
          @Override
          public synchronized void write(byte[] more, int from, int length) {
            if (size() + length > MOST_JSON_BYTES) {
              throw new IllegalArgumentException(
                  "it would take over " + MOST_JSON_BYTES + " bytes as JSON");
            }
            super.write(more, from, length);
          }
        };
    try (RecordWriter json = new RecordWriter(WRITERS.createGenerator(bytes))) {
      json.enable(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN);
      transcoder.write(value, json);
      json.flush();
      return new RecordJson(bytes.toByteArray(), json.timestamps);
    } catch (IOException | RuntimeException malformed) {
      throw new UnreadableValue(
          "the value does not fit its schema %d: %s".formatted(id, shortened(malformed)));
    }
  }

  private static String shortened(Throwable failure) {
    String reason =
        Objects.requireNonNullElse(
            failure.getMessage(), "it ends too early, or is nested too deeply");
    return reason.substring(0, Math.min(200, reason.length()));
  }
}
