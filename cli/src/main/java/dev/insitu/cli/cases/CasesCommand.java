package dev.insitu.cli.cases;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.api.csv.CaseCsv;
import dev.insitu.api.csv.Csv;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "cases",
    description = "Lists the open cases of a running cluster, or works on one.")
public final class CasesCommand implements Callable<Integer> {
  private static final String PATH = "/v1/cases";

  /** What every change of a case takes. */
  static final class Change {
    @Mixin Target target;
    @Mixin Output output;

    @Parameters(index = "0", paramLabel = "ID", description = "The case.")
    long id;
  }

  /** A comment that goes with another change. */
  static final class Remark {
    @Option(
        names = {"-m", "--comment"},
        paramLabel = "TEXT",
        description = "Adds a comment too.")
    @Nullable String text;

    ObjectNode body() {
      ObjectNode body = Output.JSON.createObjectNode();
      return text == null ? body : body.put("comment", text);
    }
  }

  @Mixin Target target;
  @Mixin Output output;

  @Option(
      names = "--status",
      paramLabel = "STATUS",
      description = "open, fraud, false_alarm or all. By default open, or with --key all.")
  @Nullable String status;

  @Option(names = "--key", paramLabel = "KEY", description = "Only this key's.")
  @Nullable String key;

  @Option(
      names = "--rule",
      paramLabel = "NAME",
      description = "Only those with an alert of this rule.")
  @Nullable String rule;

  @Option(names = "--assignee", paramLabel = "NAME", description = "Only this person's.")
  @Nullable String assignee;

  @Option(names = "--unassigned", description = "Only those that nobody has taken.")
  @Nullable Boolean unassigned;

  @Option(
      names = "--min-severity",
      paramLabel = "LEVEL",
      description = "low, medium, high or critical.")
  @Nullable String leastSeverity;

  @Option(
      names = "--newest",
      paramLabel = "N",
      description = "Only the last N; by default 50, or with --csv or --json all.")
  @Nullable Integer newest;

  @Option(
      names = "--worst-first",
      description = "By severity and then probability. --newest then counts the worst.")
  boolean worstFirst;

  @Option(names = "--before", paramLabel = "ID", description = "Goes on before this case or place.")
  @Nullable String before;

  @Option(names = "--csv", description = "Prints a file for a spreadsheet.")
  boolean csv;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean forPeople = !csv && !output.isJson();
    int left = newest != null ? newest : forPeople ? 50 : Integer.MAX_VALUE;
    if (left < 1) {
      throw new IllegalArgumentException("--newest must be at least 1");
    }
    Nodes coordinators = target.coordinators();
    List<JsonNode> table = new ArrayList<>();
    String heading = Csv.heading(CaseCsv.COLUMNS);
    String next = before;
    do {
      JsonNode page =
          coordinators.get(
              filters()
                  .with("before", next)
                  .with("limit", left)
                  .on(worstFirst ? "/v1/queue" : PATH));
      JsonNode cases = page.get("cases");
      if (csv) {
        output.export(cases.valueStream().map(CaseCsv::row).collect(joining("", heading, "")));
        heading = "";
      } else if (forPeople) {
        cases.forEach(table::add);
      } else {
        output.results(cases, JsonNode::toString);
      }
      left -= cases.size();
      next = page.has("next") ? page.get("next").asText() : null;
    } while (next != null && left > 0 && !output.isClosed());
    if (forPeople) {
      new CasePrinter(output).printTable(table);
    }
    if (next != null) {
      output.note(
          "there are %s: add --before %s".formatted(worstFirst ? "more" : "older ones", next));
    }
    return 0;
  }

  private Query filters() {
    String wanted = status != null ? status : key != null ? "all" : "open";
    return Query.NONE
        .with("status", wanted.equals("all") ? null : word(wanted))
        .with("key", key)
        .with("rule", rule)
        .with("assignee", assignee)
        .with("unassigned", unassigned)
        .with("min_severity", leastSeverity);
  }

  @Command(description = "Shows a case with its newest alerts and its history.")
  void show(@Mixin Change of) throws IOException, InterruptedException {
    Nodes coordinators = coordinators(of.target);
    String path = PATH + "/" + of.id;
    ObjectNode found = (ObjectNode) coordinators.get(path);
    found.set("newest_alerts", coordinators.get(path + "/alerts?limit=20").get("alerts"));
    ArrayNode history = found.putArray("history");
    for (long after = 0; after >= 0; ) {
      JsonNode page = coordinators.get(path + "/history?after=" + after);
      page.get("history").forEach(history::add);
      after = page.path("next").asLong(-1);
    }
    of.output.result(found, () -> new CasePrinter(of.output).printWhole(found));
  }

  @Command(description = "Shows each rule's cases, and how many of the closed ones were fraud.")
  void precision(@Mixin Target at, @Mixin Output to) throws IOException, InterruptedException {
    JsonNode answer = coordinators(at).get("/v1/precision");
    to.result(answer, () -> new CasePrinter(to).printPrecision(answer));
  }

  @Command(description = "Opens a case for a key, unless it has an open one.")
  void open(
      @Mixin Target at,
      @Mixin Output to,
      @Mixin Remark remark,
      @Parameters(paramLabel = "KEY", description = "As its alerts spell it.") String ofKey)
      throws IOException, InterruptedException {
    send(at, to, "POST", PATH, remark.body().put("key", ofKey).toString(), false);
  }

  @Command(description = "Gives a case to somebody, or without a name to nobody.")
  void assign(
      @Mixin Change change,
      @Mixin Remark remark,
      @Option(names = "--force", description = "Even if somebody else has it.") boolean force,
      @Parameters(index = "1", arity = "0..1", paramLabel = "NAME") @Nullable String name)
      throws IOException, InterruptedException {
    edit(change, remark.body().put("assignee", name), force);
  }

  @Command(description = "Adds a comment.")
  void comment(@Mixin Change change, @Parameters(index = "1", paramLabel = "TEXT") String text)
      throws IOException, InterruptedException {
    edit(change, Output.JSON.createObjectNode().put("comment", text), false);
  }

  @Command(description = "Closes a case. The key's next alert opens a new one.")
  void close(
      @Mixin Change change,
      @Mixin Remark remark,
      @Option(names = "--force", description = "Even if it has the other verdict.") boolean force,
      @Parameters(index = "1", paramLabel = "VERDICT", description = "fraud or false_alarm.")
          String verdict)
      throws IOException, InterruptedException {
    if (!List.of("fraud", "false_alarm").contains(word(verdict))) {
      throw new IllegalArgumentException("a case is closed as fraud or as false_alarm");
    }
    edit(change, remark.body().put("status", word(verdict)), force);
  }

  @Command(description = "Takes a case's verdict back.")
  void reopen(@Mixin Change change, @Mixin Remark remark) throws IOException, InterruptedException {
    edit(change, remark.body().put("status", "open"), false);
  }

  @Command(name = "add-to-list", description = "Puts a case's key on a list.")
  void addToList(@Mixin Change change, @Parameters(index = "1", paramLabel = "LIST") String list)
      throws IOException, InterruptedException {
    send(
        change.target,
        change.output,
        "PUT",
        PATH + "/" + change.id + "/lists/" + Nodes.segment(list),
        "",
        false);
  }

  private static String word(String status) {
    return status.toLowerCase(Locale.ROOT).replace('-', '_');
  }

  private void edit(Change change, ObjectNode body, boolean force)
      throws IOException, InterruptedException {
    send(change.target, change.output, "PATCH", PATH + "/" + change.id, body.toString(), force);
  }

  private void send(Target at, Output to, String method, String path, String body, boolean force)
      throws IOException, InterruptedException {
    String[] headers = force ? new String[] {"If-Match", "*"} : new String[0];
    JsonNode changed = coordinators(at).change(method, path, body, headers);
    to.result(changed, () -> new CasePrinter(to).printStanding(changed));
  }

  /** An option before the subcommand's name would be ignored, even if it names the cluster. */
  private Nodes coordinators(Target ofSubcommand) throws IOException {
    if (!spec.commandLine().getParseResult().matchedOptions().isEmpty()) {
      throw new IllegalArgumentException("put the options after the subcommand's name");
    }
    return ofSubcommand.coordinators();
  }
}
