package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.alertlog.RuleStatus;
import dev.insitu.alertlog.catalog.HeldRules;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.api.http.Precondition;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.ingest.Json;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.proto.ChangeSetId;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.RuleNotes;
import dev.insitu.rules.Script;
import dev.insitu.rules.Shadow;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Lists and changes rules, and gives their verdict on one key. */
final class RuleRoutes {
  private static final Pattern CHANGE_SET = Pattern.compile("([\\w.-]{1,64})/([1-9]\\d{0,3})");
  private static final int MOST_WAITING_EXPLANATIONS = 8;

  private final CoordinatorApi coordinator;
  private final KeyQuestionPacer pacer;

  /** Compiling can take seconds, and any reader may ask for it, so it has a thread of its own. */
  private final Executor explainer =
      SideThreads.of("explain", 1, MOST_WAITING_EXPLANATIONS, "too many rules are being explained");

  RuleRoutes(CoordinatorApi coordinator, KeyQuestionPacer pacer) {
    this.pacer = pacer;
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/rules", Route.Access.READ, this::list).withQuery("shadow"),
        new Route("POST", "/v1/explain", Route.Access.READ, this::explain),
        new Route("GET", "/v1/rules/{name}", Route.Access.READ, this::get).withQuery("shadow"),
        new Route("PUT", "/v1/rules/{name}", Route.Access.RULES, this::put).withQuery("shadow"),
        new Route("DELETE", "/v1/rules/{name}", Route.Access.RULES, this::delete)
            .withQuery("shadow"),
        new Route("GET", "/v1/rules/{name}/keys/{key}", Route.Access.READ, this::keyStatus)
            .paced()
            .withQuery("shadow"));
  }

  private CompletableFuture<Reply> list(Request request) {
    boolean latest = request.header("Cache-Control").orElse("").contains("no-cache");
    boolean shadow = request.flag("shadow");
    return (latest ? latestRules() : coordinator.rules())
        .thenApply(
            all ->
                listing(all.stream().filter(it -> Shadow.isShadow(it.name()) == shadow).toList()));
  }

  /** The name of the rule in the path, or of its shadow. */
  static String nameIn(Request request) {
    String name = request.arguments().get(0);
    return request.flag("shadow") ? Shadow.nameOf(name) : name;
  }

  static void writeName(JsonGenerator json, String name) throws IOException {
    json.writeStringField("name", Shadow.plainName(name));
    if (Shadow.isShadow(name)) {
      json.writeBooleanField("shadow", true);
    }
  }

  private CompletableFuture<List<RuleStatus>> latestRules() {
    return coordinator.catchUp().thenCompose(current -> coordinator.rules());
  }

  private CompletableFuture<Reply> get(Request request) {
    String name = nameIn(request);
    return latestRules()
        .thenApply(
            rules -> {
              RuleStatus rule =
                  rules.stream()
                      .filter(it -> it.name().equals(name))
                      .findAny()
                      .orElseThrow(() -> Problem.notFound("there is no rule named " + name));
              return tagged(rule.tag(), json -> write(json, rule));
            });
  }

  private static Reply tagged(String tag, Json.Fields fields) {
    return new Reply.Whole(200, "application/json", Json.object(fields), Map.of("ETag", tag));
  }

  private static Reply listing(List<RuleStatus> rules) {
    return Reply.json(
        json -> {
          json.writeArrayFieldStart("rules");
          for (RuleStatus rule : rules) {
            json.writeStartObject();
            write(json, rule);
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }

  /** A rule that has no version in force shows the number and the text of its next one. */
  private static void write(JsonGenerator json, RuleStatus rule) throws IOException {
    RuleStatus.Version live = rule.live();
    RuleStatus.Version next = rule.next();
    writeName(json, rule.name());
    json.writeStringField("status", rule.state().name().toLowerCase(Locale.ROOT));
    Json.writeNames(json, "unreachable", rule.unreachable());
    write(json, Objects.requireNonNull(live != null ? live : next));
    if (live == null) {
      json.writeNullField("live_from");
    } else {
      json.writeNumberField("live_from", Math.max(0, live.fromMs()));
      if (live.progress().eventsPerSecond() != Command.RuleProgress.UNMEASURED) {
        json.writeNumberField("events_per_second", live.progress().eventsPerSecond());
      }
    }
    if (rule.lagMs() > 0) {
      json.writeNumberField("lag_ms", rule.lagMs());
    }
    if (next != null) {
      json.writeObjectFieldStart(rule.refusal() == null ? "preparing" : "refused");
      write(json, next);
      if (rule.refusal() == null) {
        json.writeNumberField("percent", next.progress().percent());
      }
      json.writeEndObject();
    }
    if (rule.refusal() != null) {
      json.writeStringField("reason", rule.refusal());
    }
    if (rule.acting() != null) {
      ActionJson.write(json, rule.acting());
    }
    json.writeStringField("etag", rule.tag());
  }

  private static void write(JsonGenerator json, RuleStatus.Version version) throws IOException {
    json.writeNumberField("version", version.number());
    RecordJson.writeSeverity(json, version.rule().severity());
    json.writeStringField("text", Shadow.plainText(version.rule().text()));
    if (version.countsFromMs() >= 0) {
      json.writeNumberField("counts_from", version.countsFromMs());
    }
  }

  /**
   * A coordinator that is behind would refuse a good rule for a column that it has yet to hear of.
   */
  private CompletableFuture<Reply> put(Request request) {
    String name = request.arguments().get(0);
    boolean shadow = request.flag("shadow");
    byte[] text = request.body();
    CoordinatorApi.Asked asked = asked(request);
    return coordinator
        .catchUp()
        .thenComposeAsync(
            current -> {
              Rule rule =
                  parse(coordinator, text, request.header("Restores-Change-At").isPresent());
              if (!rule.name().equals(name)) {
                throw Problem.badRequest(
                    "the text creates " + rule.name() + ", but the path names " + name);
              }
              return put(coordinator, shadow ? Shadow.of(rule) : rule, asked);
            });
  }

  static CompletableFuture<Reply> put(
      CoordinatorApi coordinator, Rule rule, CoordinatorApi.Asked asked) {
    String warning = RuleNotes.warnings(rule).collect(Collectors.joining(" "));
    return coordinator
        .putRule(rule, asked)
        .thenApply(
            version -> {
              String tag = RuleVersion.tag(version, rule.text());
              return tagged(
                  tag,
                  json -> {
                    writeName(json, rule.name());
                    json.writeNumberField("version", version);
                    json.writeStringField("etag", tag);
                    if (!warning.isEmpty()) {
                      json.writeStringField("warning", warning);
                    }
                  });
            });
  }

  static CoordinatorApi.Asked asked(Request request) {
    return new CoordinatorApi.Asked(
        ChangeRequest.of(request),
        Precondition.of(request),
        request.header("Change-Set").map(RuleRoutes::changeSet),
        request.header("Restores-Change-At").map(it -> Request.number("Restores-Change-At", it)));
  }

  private static ChangeSetId changeSet(String header) {
    Matcher parts = CHANGE_SET.matcher(header);
    if (!parts.matches()) {
      throw Problem.badRequest(
          "Change-Set must be a new id, a slash and the number of rules, such as 7f3a/20");
    }
    return ChangeSetId.newBuilder()
        .setId(parts.group(1))
        .setSize(Integer.parseInt(parts.group(2)))
        .build();
  }

  private CompletableFuture<Reply> explain(Request request) {
    checkLength(request.body());
    return CompletableFuture.supplyAsync(
        () -> Reply.of(coordinator.explain(parse(coordinator, request.body()))), explainer);
  }

  private static void checkLength(byte[] text) {
    if (text.length > HeldRules.MAX_STATEMENT_BYTES) {
      throw Problem.tooLarge(
          "a statement may have at most " + HeldRules.MAX_STATEMENT_BYTES + " bytes");
    }
  }

  static Rule parse(CoordinatorApi coordinator, byte[] text) {
    return parse(coordinator, text, false);
  }

  private static Rule parse(CoordinatorApi coordinator, byte[] text, boolean isRestored) {
    return parse(
        text,
        statement -> {
          // Below that level there is no table, and being told so would not help.
          requireLevel(coordinator, Script.functionsOfLevel15(statement));
          Rule parsed =
              Script.parseWritten(
                  statement,
                  StreamRoutes.known(coordinator),
                  coordinator.listNames(),
                  coordinator.tableSchemas());
          if (!isRestored) {
            Script.checkWritten(statement);
          }
          return parsed;
        });
  }

  private static void requireLevel(CoordinatorApi coordinator, List<String> functions) {
    if (!functions.isEmpty()) {
      coordinator.requireLevel(FeatureLevel.V15, "rules with " + String.join(" and ", functions));
    }
  }

  /** Reads one statement, and answers a mistake with its place. */
  static <T> T parse(byte[] text, Function<String, T> parser) {
    checkLength(text);
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(text), UTF_8)) {
      throw Problem.badRequest("the text is not UTF-8");
    }
    try {
      return parser.apply(new String(text, UTF_8));
    } catch (RuleException mistake) {
      throw new Problem(
              mistake.isTooCostly() ? 422 : 400, Objects.requireNonNull(mistake.getMessage()))
          .with("line", mistake.line())
          .with("column", mistake.column())
          .with("reason", mistake.reason())
          .with("hint", mistake.hint());
    }
  }

  private CompletableFuture<Reply> delete(Request request) {
    String name = nameIn(request);
    return coordinator.deleteRule(name, asked(request)).thenApply(change -> deleted(name, change));
  }

  private static Reply deleted(String name, CoordinatorApi.Deletion change) {
    return Reply.json(
        json -> {
          writeName(json, name);
          json.writeNumberField("version", change.version());
          json.writeNumberField("effective_at", change.fromMs());
        });
  }

  private CompletableFuture<Reply> keyStatus(Request request) {
    String rule = nameIn(request);
    String key = request.arguments().get(1);
    return pacer
        .ask(request, key, () -> coordinator.keyStatus(rule, key))
        .thenApply(RuleRoutes::verdict);
  }

  private static Reply verdict(KeyStatus status) {
    return Reply.json(
        json -> {
          json.writeStringField("status", status.verdict().name().toLowerCase(Locale.ROOT));
          json.writeNumberField("end", status.endMs());
          json.writeNumberField("probability", status.probability());
          Json.writeNames(json, "unheard", status.unheard());
          if (status.evaluating()) {
            json.writeStringField("reason", "evaluating");
          }
        });
  }
}
