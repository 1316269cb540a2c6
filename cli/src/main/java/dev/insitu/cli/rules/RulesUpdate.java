package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.rules.Rule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Puts some rules as one change set, so that all become live or none does. Each put is conditional
 * on what the cluster had when this began, so it undoes nobody else's change.
 */
final class RulesUpdate {
  /** The cluster gives an incomplete set up a little later. */
  private static final Duration LONGEST_WAIT_FOR_ROOM = Duration.ofSeconds(35);

  private final Nodes coordinators;
  private final Output output;
  private final Query scope;
  private final List<String> identity;
  private final Map<String, JsonNode> before = new HashMap<>();

  /** The scope says whether they are put as shadows. */
  RulesUpdate(Nodes coordinators, Output output, Query scope)
      throws IOException, InterruptedException {
    this.scope = scope;
    this.coordinators = coordinators;
    this.output = output;
    identity = List.of(coordinators.headersOfNewChange());
    for (JsonNode rule :
        coordinators
            .call("GET", scope.on("/v1/rules"), "", "Cache-Control", "no-cache")
            .get("rules")) {
      before.put(rule.get("name").asText(), rule);
    }
  }

  /** The text that was put last and not refused, or the empty one. */
  private static String wantedText(JsonNode listed) {
    return listed.has("preparing")
        ? listed.at("/preparing/text").asText()
        : listed.hasNonNull("live_from") ? listed.get("text").asText() : "";
  }

  Set<String> names() {
    return before.keySet();
  }

  /** Whether this very text is in force or preparing. */
  boolean has(Rule rule) {
    return wantedText(listed(rule)).equals(rule.text());
  }

  /** The number of the version of this name that was put last and not refused. */
  int wantedVersion(Rule rule) {
    return listed(rule).at("/preparing/version").asInt(listed(rule).path("version").asInt());
  }

  /**
   * Whether a user has put a rule of this name, or a restore has brought back a later change of it.
   * One from the file that the cluster began with is unchanged.
   */
  boolean isChangedAfter(Rule rule, long atMs) throws IOException, InterruptedException {
    if (wantedText(listed(rule)).isEmpty()) {
      return false;
    }
    Query page = scope.with("before", wantedVersion(rule) + 1).with("limit", 1);
    JsonNode restoredMs =
        coordinators
            .get(page.on(RulesCommand.path(rule.name()) + "/history"))
            .at("/versions/0/restores_change_at");
    return restoredMs.isNumber()
        ? restoredMs.asLong() > atMs
        : listed(rule).has("preparing") || listed(rule).path("live_from").asLong() > 0;
  }

  /** Refuses to replace a rule that has changed since the file's copy of it had this tag. */
  void requireUnchanged(Rule rule, String tag) {
    JsonNode listed = listed(rule);
    if (!listed.path("etag").asText().equals(tag) && !wantedText(listed).equals(rule.text())) {
      throw new IllegalArgumentException(
          rule.name()
              + " has changed since this file was made, so nothing was put. Compare it with"
              + " 'insitu rules get', or remove its etag line to overwrite it");
    }
  }

  /** Returns the answer to each put. If one fails, those before it are taken back. */
  List<JsonNode> put(List<Rule> rules, String... moreHeaders)
      throws IOException, InterruptedException {
    String set = UUID.randomUUID() + "/" + rules.size();
    List<JsonNode> puts = new ArrayList<>();
    for (Rule rule : rules) {
      List<String> headers = new ArrayList<>(identity);
      headers.addAll(List.of(moreHeaders));
      JsonNode listed = listed(rule);
      if (listed.isMissingNode()) {
        headers.addAll(List.of("If-None-Match", "*"));
      } else if (listed.has("etag")) {
        headers.addAll(List.of("If-Match", listed.get("etag").asText()));
      }
      if (rules.size() > 1) {
        headers.addAll(List.of("Change-Set", set));
      }
      try {
        puts.add(putWhenThereIsRoom(rule, headers.toArray(String[]::new)));
      } catch (IOException | Nodes.Refused failure) {
        if (rules.size() > 1) {
          output.note(rule.name() + " could not be put, so no rule is changed");
          takeBack(rules, puts);
        }
        throw failure;
      }
    }
    return puts;
  }

  private JsonNode putWhenThereIsRoom(Rule rule, String[] headers)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return coordinators.call(
            "PUT", scope.on(RulesCommand.path(rule.name())), rule.text(), headers);
      } catch (IOException failure) {
        if (!(failure.getCause() instanceof Nodes.Overloaded)
            || System.nanoTime() - startNanos > LONGEST_WAIT_FOR_ROOM.toNanos()) {
          throw failure;
        }
      }
    }
  }

  /** The cluster would refuse these versions within a minute. This frees their room at once. */
  private void takeBack(List<Rule> rules, List<JsonNode> puts) throws InterruptedException {
    for (int i = 0; i < puts.size(); i++) {
      Rule rule = rules.get(i);
      String earlier = wantedText(listed(rule));
      JsonNode tag = puts.get(i).path("etag");
      try {
        coordinators.change(
            earlier.isEmpty() ? "DELETE" : "PUT",
            scope.on(RulesCommand.path(rule.name())),
            earlier,
            "If-Match",
            tag.asText("*"));
      } catch (Nodes.Refused refused) {
        output.note(rule.name() + " was not taken back: " + refused.getMessage());
      } catch (IOException unreachable) {
        output.note("the cluster will refuse the rules that were put, since the rest are missing");
        return;
      }
    }
  }

  private JsonNode listed(Rule rule) {
    return before.getOrDefault(rule.name(), MissingNode.getInstance());
  }
}
