package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.alertlog.catalog.RestoredVersions;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.protocol.proto.SavedRule;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Shadow;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Puts a backup's rules and shadows back, as any other change. They are put one by one, so that a
 * rule which is refused keeps no other from running.
 */
public final class RuleRestore {
  private final Nodes coordinators;
  private final Output output;
  private final boolean overwrite;
  private final ObjectNode outcomes;
  private final Map<String, SavedRule> wanted = new TreeMap<>();
  private final Map<String, SavedRule> inForce = new TreeMap<>();
  private final Map<String, RulePreparation> preparing = new LinkedHashMap<>();

  /** It says in a word what becomes of each rule, under that rule's name in {@code outcomes}. */
  public RuleRestore(Nodes coordinators, Output output, boolean overwrite, ObjectNode outcomes) {
    this.coordinators = coordinators;
    this.output = output;
    this.overwrite = overwrite;
    this.outcomes = outcomes;
  }

  /** The version in force is wanted, unless a later one was preparing. */
  public void add(SavedRule version, long backedUpMs) {
    if (version.getWanted()) {
      wanted.put(version.getName(), version);
    } else if (version.getUntilMs() == backedUpMs) {
      inForce.put(version.getName(), version);
    }
  }

  /** Returns the versions that now stand for the backup's, which the cluster must be told of. */
  public List<SavedRule> put(long backedUpMs) throws IOException, InterruptedException {
    inForce.forEach(wanted::putIfAbsent);
    return put(wanted.values(), backedUpMs);
  }

  /**
   * Call it after {@link #await}. Where a version that was preparing is refused, this puts the one
   * that was in force, and returns as {@link #put} does.
   */
  public List<SavedRule> fallBack(long backedUpMs) throws IOException, InterruptedException {
    List<SavedRule> earlier =
        inForce.values().stream()
            .filter(it -> !wanted.containsValue(it))
            .filter(it -> outcomes.path(it.getName()).asText().equals("refused"))
            .toList();
    earlier.forEach(
        it -> output.note(it.getName() + " gets the version that was in force instead"));
    return earlier.isEmpty() ? List.of() : put(earlier, backedUpMs);
  }

  private List<SavedRule> put(Collection<SavedRule> versions, long backedUpMs)
      throws IOException, InterruptedException {
    List<SavedRule> restored = new ArrayList<>();
    Script declared = StreamsCommand.declared(coordinators);
    List<Schema> streams = declared.streams();
    List<TableSchema> tables = declared.tables();
    RulesUpdate rules = new RulesUpdate(coordinators, output, Query.NONE);
    RulesUpdate shadows = new RulesUpdate(coordinators, output, Query.NONE.with("shadow", true));
    for (SavedRule saved : versions) {
      String name = saved.getName();
      Rule rule = Script.parseRule(Shadow.plainText(saved.getText()), streams, tables);
      RulesUpdate update = Shadow.isShadow(name) ? shadows : rules;
      if (overwrite) {
        putAsAUser(name, rule, update);
        continue;
      }
      long changedMs = RestoredVersions.changedMs(saved, backedUpMs);
      boolean wasPromoted =
          rules.has(rule)
              && !rule.text().equals(wanted.getOrDefault(rule.name(), saved).getText())
              && rules.isChangedAfter(rule, changedMs);
      boolean changed = wasPromoted || update.isChangedAfter(rule, changedMs);
      OptionalInt version = OptionalInt.empty();
      if (update.has(rule)) {
        outcomes.put(name, "present");
        version = OptionalInt.of(update.wantedVersion(rule));
      } else if (changed) {
        outcomes.put(name, "kept");
      } else {
        version = put(name, rule, update, "Restores-Change-At", Long.toString(changedMs));
      }
      if (version.isPresent() && !changed) {
        restored.add(
            saved.toBuilder().setChangedMs(changedMs).setRestoredAs(version.getAsInt()).build());
      }
    }
    rules.names().stream()
        .filter(name -> !wanted.containsKey(name))
        .sorted()
        .forEach(name -> outcomes.put(name, "not in the backup"));
    return restored;
  }

  /** Even the text that the cluster has is put, to outdo a change that only a site knows of. */
  private void putAsAUser(String name, Rule rule, RulesUpdate update)
      throws IOException, InterruptedException {
    if (put(name, rule, update).isPresent() && update.has(rule)) {
      preparing.remove(name);
      outcomes.put(name, "present");
    }
  }

  private OptionalInt put(String name, Rule rule, RulesUpdate update, String... headers)
      throws IOException, InterruptedException {
    try {
      for (String list : new Script(List.of(), List.of(rule)).lists()) {
        ListsCommand.create(coordinators, list);
      }
      makeTimeToSettle(rule);
      JsonNode put = update.put(List.of(rule), headers).get(0);
      preparing.put(name, new RulePreparation(coordinators, output, put, rule.text()));
      return OptionalInt.of(put.get("version").asInt());
    } catch (Nodes.Refused refused) {
      output.note(name + " was refused: " + refused.getMessage());
      outcomes.put(name, "refused");
      return OptionalInt.empty();
    }
  }

  /** The lateness may have been lowered since the rule was put. */
  private void makeTimeToSettle(Rule rule) throws IOException, InterruptedException {
    if (rule.settleMs() <= rule.stream().lateMs()) {
      return;
    }
    Schema latest =
        StreamsCommand.fetch(coordinators).stream()
            .filter(it -> rule.stream().reads(it.name()))
            .max(Comparator.comparingLong(Schema::lateMs))
            .orElseThrow();
    if (latest.lateMs() < rule.settleMs()) {
      StreamsCommand.put(coordinators, latest.withLateness(Lateness.of(rule.settleMs())));
      output.note(
          "the lateness of %s goes from %s to %s, which the SETTLE of %s needs"
              .formatted(
                  latest.name(),
                  Lateness.words(latest.lateMs()),
                  Lateness.words(rule.settleMs()),
                  rule.name()));
    }
  }

  /** Returns whether all that were put have become live. */
  public boolean await() throws IOException, InterruptedException {
    for (Map.Entry<String, RulePreparation> put : preparing.entrySet()) {
      outcomes.put(
          put.getKey(),
          put.getValue().await((rule, words) -> output.note(words)) ? "restored" : "refused");
    }
    preparing.clear();
    return outcomes.valueStream().noneMatch(outcome -> outcome.asText().equals("refused"));
  }
}
