package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.records.Spellings;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.ingest.Json;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.PendingWindow.Cursor;
import dev.insitu.rules.Shadow;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** Lists the windows that wait for unreachable sites or a long evaluation, a page at a time. */
final class PendingRoutes {
  private static final int MAX_PAGE = 500;

  /** More than the longest key has, with every byte escaped. */
  private static final int MAX_CURSOR_BYTES = 32 << 10;

  private final CoordinatorApi coordinator;
  private final KeyQuestionPacer pacer;

  PendingRoutes(CoordinatorApi coordinator, KeyQuestionPacer pacer) {
    this.pacer = pacer;
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/pending", Route.Access.READ, this::list)
            .withQuery("key", "after", "limit", "shadow"));
  }

  private CompletableFuture<Reply> list(Request request) {
    int limit = request.limit(MAX_PAGE, MAX_PAGE);
    Cursor after = request.parameter("after").map(PendingRoutes::decode).orElse(Cursor.START);
    boolean shadow = request.flag("shadow");
    String key = request.parameter("key").orElse(null);
    Spellings spellings =
        key == null ? Spellings.NONE : KeySpelling.all(coordinator.heldRules(), null, key);
    // Coordinators give every key's windows for the empty key.
    Set<String> keys = spellings.with(key == null ? "" : key);
    Predicate<PendingWindow> isShown =
        window ->
            Shadow.isShadow(window.rule()) == shadow
                && (key == null
                    || key.equals(window.key())
                    || spellings.includes(window.rule(), window.key()));
    String carried = String.join("", keys) + after.rule() + after.key();
    // One more than is shown tells whether another page follows.
    Supplier<CompletableFuture<PendingPage>> question = () -> windowsOf(keys, after, limit + 1);
    return (carried.isEmpty() ? question.get() : pacer.ask(request, carried, question))
        .thenApplyAsync(page -> reply(page, limit, isShown), request.thread());
  }

  /** The first windows of each of these keys, in the order of the list. */
  private CompletableFuture<PendingPage> windowsOf(Set<String> keys, Cursor after, int limit) {
    return keys.stream()
        .map(key -> coordinator.pending(key, after, limit))
        .reduce(
            (one, other) -> one.thenCombine(other, (first, second) -> first.merge(second, limit)))
        .orElseThrow();
  }

  private static Reply reply(PendingPage page, int limit, Predicate<PendingWindow> isShown) {
    List<PendingWindow> windows = page.windows();
    return Reply.json(
        json -> {
          json.writeArrayFieldStart("windows");
          for (PendingWindow window : windows.subList(0, Math.min(limit, windows.size()))) {
            if (!isShown.test(window)) {
              continue;
            }
            json.writeStartObject();
            json.writeStringField("rule", Shadow.plainName(window.rule()));
            json.writeStringField("key", window.key());
            json.writeNumberField("end", window.endMs());
            json.writeNumberField("at_least", window.atLeast());
            Json.writeNames(json, "waiting_for", window.waitingFor());
            if (window.evaluating()) {
              json.writeStringField("reason", "evaluating");
            }
            json.writeEndObject();
          }
          json.writeEndArray();
          if (!page.complete()) {
            json.writeBooleanField("complete", false);
          }
          if (windows.size() > limit) {
            json.writeStringField("next", encode(windows.get(limit - 1).cursor()));
          }
        });
  }

  /**
   * The key comes last, as only it may hold the separator. The text is compressed, since a key's
   * escapes can make it six times as long as its parts, which no request's line has room for.
   */
  private static String encode(Cursor cursor) {
    String text = cursor.endMs() + "/" + cursor.rule() + "/" + cursor.key();
    try (InputStream packed =
        new DeflaterInputStream(new ByteArrayInputStream(text.getBytes(UTF_8)))) {
      return Base64.getUrlEncoder().withoutPadding().encodeToString(packed.readAllBytes());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private static Cursor decode(String encoded) {
    try (InputStream text =
        new InflaterInputStream(new ByteArrayInputStream(Base64.getUrlDecoder().decode(encoded)))) {
      ByteBuffer bytes = ByteBuffer.wrap(text.readNBytes(MAX_CURSOR_BYTES));
      String[] parts = UTF_8.newDecoder().decode(bytes).toString().split("/", 3);
      return new Cursor(parts[1], parts[2], Long.parseLong(parts[0]));
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException notOurs) {
      throw Problem.badRequest("after must be the 'next' of an earlier page");
    }
  }
}
