package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Follows a version that was put until it is live or will never be, and tells the user. */
final class RulePreparation {
  private static final long POLL_MS = 200;

  /** A coordinator that is a little behind does not list the version yet. */
  private static final int MOST_POLLS_UNLISTED = 15;

  private final Nodes coordinators;
  private final Output output;
  private final String name;
  private final String text;
  private final boolean shadow;
  private int version;

  RulePreparation(Nodes coordinators, Output output, JsonNode put, String text) {
    this.text = text;
    this.shadow = put.has("shadow");
    this.coordinators = coordinators;
    this.output = output;
    this.name = put.get("name").asText();
    this.version = put.get("version").asInt();
  }

  /** Returns whether the version has become live. */
  boolean await() throws IOException, InterruptedException {
    return await((rule, words) -> output.result(rule, () -> output.line(words)));
  }

  /** The same, but hands the outcome over as the listed rule and in words. */
  boolean await(BiConsumer<JsonNode, String> outcome) throws IOException, InterruptedException {
    int shownPercent = -1;
    for (int unlisted = 0; unlisted < MOST_POLLS_UNLISTED; Thread.sleep(POLL_MS)) {
      JsonNode rule = fetch();
      if (rule.hasNonNull("live_from") && isOwn(rule)) {
        outcome.accept(rule, title() + describeLive(rule));
        return true;
      } else if (isOwn(rule.path("refused"))) {
        outcome.accept(rule, title() + describeRefusal(rule));
        return false;
      } else if (isOwn(rule.path("preparing"))) {
        unlisted = 0;
        int percent = rule.at("/preparing/percent").asInt();
        if (percent != shownPercent) {
          shownPercent = percent;
          output.note("%sis preparing: %d%%".formatted(title(), percent));
        }
      } else {
        unlisted++;
      }
    }
    output.note(title() + "was dropped, because the rule was changed again meanwhile");
    return false;
  }

  private JsonNode fetch() throws IOException, InterruptedException {
    return coordinators
        .get(shadow ? "/v1/rules?shadow=true" : "/v1/rules")
        .get("rules")
        .valueStream()
        .filter(rule -> rule.get("name").asText().equals(name))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  /** After a restore, a version may give its number up to a lost one, and get a higher one. */
  private boolean isOwn(JsonNode listed) {
    int number = listed.path("version").asInt();
    boolean own =
        listed.has("text")
            ? number >= version && listed.get("text").asText().equals(text)
            : number == version;
    version = own ? number : version;
    return own;
  }

  private String title() {
    return "%sversion %d of %s ".formatted(shadow ? "shadow " : "", version, name);
  }

  private static String describeLive(JsonNode rule) {
    long fromMs = rule.get("live_from").asLong();
    return "applies from "
        + (fromMs == 0 ? "the start" : Output.time(fromMs))
        + cost(rule).map(cost -> ", and costs " + cost).orElse("");
  }

  private static String describeRefusal(JsonNode rule) {
    return "was refused"
        + (rule.hasNonNull("live_from") ? ", and version " + rule.get("version") + " stays" : "")
        + ": "
        + rule.get("reason").asText();
  }

  /** What was measured while the version in force was prepared. */
  static Optional<String> cost(JsonNode rule) {
    return Optional.ofNullable(rule.get("events_per_second"))
        .map(rate -> "%,.1f events a second".formatted(rate.asDouble()));
  }
}
