package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.alertlog.catalog.HeldRules;
import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.RulesFile;
import dev.insitu.cli.RulesText;
import dev.insitu.cli.ShadowOption;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleNotes;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import dev.insitu.rules.Script;
import dev.insitu.rules.Shadow;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rules",
    description = "Checks and tests rules, and changes those of a running cluster.",
    subcommands = {
      RulesTestCommand.class,
      BacktestCommand.class,
      VersionCommands.Promote.class,
      VersionCommands.History.class,
      VersionCommands.Rollback.class
    })
public final class RulesCommand {
  private static final Pattern TAG_LINE = Pattern.compile("(?m)^-- etag of (\\S+): (\\S+)");

  @Command(description = "Lists a cluster's rules, each with its status and the reason for it.")
  void list(@Mixin Target target, @Mixin Output output, @Mixin ShadowOption shadow)
      throws IOException, InterruptedException {
    JsonNode answer = target.coordinators().get(shadow.query().on("/v1/rules"));
    output.result(answer, () -> output.table(rows(answer.get("rules"))));
  }

  @Command(
      description =
          "Creates or replaces the rules of a file in a running cluster, all or none, and waits until they are live. Exits with 3 if they are refused.")
  int put(
      @Mixin Target target,
      @Mixin Output output,
      @Mixin ShadowOption shadow,
      // Saves waiting for the preparation, which takes up to a minute. It is off because a refusal
      // then goes unnoticed. Turn it on in a script that checks the rules' status itself. The gain
      // was not measured. See journal/lagging-rules.md for the preparation.
      @Option(names = "--no-wait", description = "Returns while the rules are still preparing.")
          boolean noWait,
      @Parameters(paramLabel = "FILE", description = "A rules file, or one CREATE RULE.") Path file,
      @Parameters(paramLabel = "NAME", arity = "0..1", description = "Only this rule of the file.")
          @Nullable String name)
      throws IOException, InterruptedException {
    Nodes coordinators = target.coordinators();
    Script declared = StreamsCommand.declared(coordinators);
    List<Schema> streams = declared.streams();
    RulesText source = RulesText.read(file);
    List<TableSchema> tables = declared.tables();
    List<Rule> rules = chosen(streams, tables, source, name);
    requireRoom(rules, file);
    RulesUpdate update = new RulesUpdate(coordinators, output, shadow.query());
    Map<String, String> tags = new HashMap<>();
    TAG_LINE
        .matcher(source.text())
        .results()
        .forEach(line -> tags.put(line.group(1), line.group(2)));
    for (Rule rule : rules) {
      String tag = tags.get(taggedName(rule.name(), shadow));
      if (tag != null) {
        update.requireUnchanged(rule, tag);
      }
    }
    if (source.declaresStreams()) {
      TablesCommand.declareFor(coordinators, tables, source.script().with(rules));
      for (String list : new Script(streams, rules).lists()) {
        ListsCommand.create(coordinators, list);
      }
    }
    List<JsonNode> puts = update.put(rules);
    rules.forEach(
        rule ->
            RuleNotes.warnings(rule).forEach(warning -> output.note(rule.name() + ": " + warning)));
    ListsCommand.warnOfUnfilled(coordinators, output, rules);
    boolean allLive = true;
    for (int i = 0; i < puts.size(); i++) {
      JsonNode put = puts.get(i);
      if (noWait) {
        output.result(put, () -> output.line(title(put) + " was put"));
      } else {
        allLive &= new RulePreparation(coordinators, output, put, rules.get(i).text()).await();
      }
    }
    return allLive ? 0 : Failures.FOUND_WANTING;
  }

  /** The file's rule of this name, or else all of them. */
  static List<Rule> chosen(
      List<Schema> streams, List<TableSchema> tables, RulesText source, @Nullable String name) {
    Path file = source.file();
    List<Rule> all = source.rulesFor(streams, tables);
    if (all.isEmpty()) {
      throw new IllegalArgumentException(file + " holds no rule");
    }
    List<Rule> rules = name == null ? all : List.of(RulesFile.named(all, name));
    requireStreams(streams, rules, file);
    return rules;
  }

  private static void requireStreams(List<Schema> streams, List<Rule> rules, Path file) {
    for (Schema read : rules.stream().flatMap(rule -> rule.stream().sources().stream()).toList()) {
      if (Schema.named(read.name(), streams)
          .filter(own -> SchemaEvolution.refusal(read, own).isEmpty())
          .isEmpty()) {
        throw new IllegalArgumentException(
            ("the cluster has no stream %s with the columns that %s declares;"
                    + " run 'insitu streams put' first")
                .formatted(read.name(), file));
      }
    }
  }

  private static void requireRoom(List<Rule> rules, Path file) {
    HeldRules.refusalOfAll(rules)
        .ifPresent(
            reason -> {
              throw new IllegalArgumentException(file + ": " + reason);
            });
  }

  @Command(
      description =
          "Prints a rule to edit. 'rules put' refuses that file if the rule has changed meanwhile.")
  void get(
      @Mixin Target target,
      @Mixin Output output,
      @Mixin ShadowOption shadow,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    JsonNode rule = target.coordinators().get(shadow.query().on(path(name)));
    String text = (rule.has("preparing") ? rule.get("preparing") : rule).get("text").asText();
    output.result(
        rule,
        () ->
            output.file(
                "-- etag of %s: %s\n%s"
                    .formatted(taggedName(name, shadow), rule.get("etag").asText(), text)));
  }

  @Command(description = "Deletes a rule from a running cluster. Its alerts stay.")
  void delete(
      @Mixin Target target,
      @Mixin Output output,
      @Mixin ShadowOption shadow,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    Nodes coordinators = target.coordinators();
    JsonNode deletion = coordinators.change("DELETE", shadow.query().on(path(name)), "");
    String from = Output.time(deletion.get("effective_at").asLong());
    output.result(deletion, () -> output.line(title(deletion) + " no longer applies from " + from));
  }

  @Command(
      description =
          "Finds mistakes in rules files. With --dir or --url, also holds them against that cluster's streams.")
  void check(
      @Mixin Target target,
      @Mixin Output output,
      @Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files)
      throws IOException, InterruptedException {
    List<List<String>> rows = new ArrayList<>(List.of(List.of("FILE", "RULE", "STREAM", "KEY")));
    List<Map<String, Object>> checked = new ArrayList<>();
    for (Path file : files) {
      for (Rule rule : checked(target, file)) {
        String key = rule.key().describe(rule.stream());
        List<Filter> best = new ArrayList<>(Filter.of(rule));
        Filter.finer(rule).forEach(best::set);
        List<String> filters = best.stream().map(Filter::describe).toList();
        rows.add(List.of(file.toString(), rule.name(), rule.stream().label(), key));
        List<String> notes = RuleNotes.of(rule);
        notes.forEach(note -> output.note(rule.name() + ": " + note));
        checked.add(
            Map.of(
                "file", file.toString(), "name", rule.name(), "filters", filters, "notes", notes));
      }
    }
    output.result(Map.of("rules", checked), () -> output.table(rows));
    output.note("no mistakes");
  }

  private static List<Rule> checked(Target target, Path file)
      throws IOException, InterruptedException {
    List<Rule> rules;
    if (target.isGiven()) {
      Script declared = StreamsCommand.declared(target.coordinators());
      List<Schema> streams = declared.streams();
      RulesText source = RulesText.read(file);
      List<TableSchema> tables = declared.tables();
      rules = source.rulesFor(streams, tables);
      requireStreams(streams, rules, file);
      if (!source.declaresStreams() && !rules.get(0).namedLists().isEmpty()) {
        source.requireLists(streams, ListsCommand.names(target.coordinators()), tables);
      }
    } else {
      rules = RulesFile.parse(file).rules();
    }
    requireRoom(rules, file);
    return rules;
  }

  public static List<List<String>> rows(JsonNode rules) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("RULE", "VERSION", "STATUS", "UNREACHABLE", "NOTE"));
    for (JsonNode rule : rules) {
      rows.add(
          List.of(
              rule.get("name").asText(),
              rule.get("version").asText(),
              rule.get("status").asText(),
              rule.get("unreachable")
                  .valueStream()
                  .map(JsonNode::asText)
                  .collect(Collectors.joining(" ")),
              note(rule)));
    }
    return rows;
  }

  private static String note(JsonNode rule) {
    List<String> parts = new ArrayList<>();
    if (rule.has("lag_ms")) {
      parts.add("%,d ms behind".formatted(rule.get("lag_ms").asLong()));
    }
    if (rule.has("preparing")) {
      parts.add(
          "version %s is %s%% prepared"
              .formatted(rule.at("/preparing/version"), rule.at("/preparing/percent")));
    } else if (rule.has("refused")) {
      parts.add(
          "version %s was refused: %s"
              .formatted(rule.at("/refused/version"), rule.get("reason").asText()));
    } else {
      RulePreparation.cost(rule).ifPresent(parts::add);
    }
    JsonNode action = rule.path("action");
    if (!action.isMissingNode()) {
      parts.add(
          "added %,d of at most %,d to %s in the last hour"
              .formatted(
                  action.get("added_in_last_hour").asLong(),
                  action.get("at_most_per_hour").asLong(),
                  action.get("list").asText()));
    }
    if (action.has("last_not_acted")) {
      parts.add(
          "at %s an alert did not act, as %s"
              .formatted(
                  Output.time(action.at("/last_not_acted/at").asLong()),
                  action.at("/last_not_acted/reason").asText()));
    }
    return String.join("; ", parts);
  }

  /**
   * A file that was made from the version in force says nothing of its shadow, and the other way
   * round.
   */
  private static String taggedName(String rule, ShadowOption shadow) {
    return shadow.isOn() ? Shadow.nameOf(rule) : rule;
  }

  static String path(String rule) {
    return "/v1/rules/" + Nodes.segment(rule);
  }

  private static String title(JsonNode change) {
    return "%sversion %s of %s"
        .formatted(
            change.has("shadow") ? "shadow " : "",
            change.get("version"),
            change.get("name").asText());
  }
}
