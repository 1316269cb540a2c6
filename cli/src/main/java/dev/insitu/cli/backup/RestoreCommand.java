package dev.insitu.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.api.backup.BackupReader;
import dev.insitu.casework.backup.RestorePass;
import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.Progress;
import dev.insitu.cli.Rereadable;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.cli.rules.RuleRestore;
import dev.insitu.cli.rules.StreamsCommand;
import dev.insitu.cli.rules.TablesCommand;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.SavedRule;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description =
        "Brings back whatever a backup has and a running cluster lacks. It is safe to repeat. Exits with 3 if a rule or a list is refused.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin Target target;
  @Mixin Output output;

  // Undoes a wrong change of a rule or a list. It is off because it undoes all right ones since the
  // backup too, so turn it on once a restore has named what differs. See journal/backups.md.
  @Option(
      names = "--overwrite",
      description = "Also puts back the rules and lists that were changed since the backup.")
  boolean overwrite;

  @Parameters(paramLabel = "FILE", description = "From 'insitu backup'.")
  Path file;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Nodes coordinators = target.coordinators();
    file = Rereadable.of(file);
    Contents contents = Contents.of(file);
    RestoreSteps steps = new RestoreSteps(coordinators, contents.head(), contents.split());
    StreamRestore streams = StreamRestore.plan(steps, overwrite);
    List<TableSchema> lackingTables = lackingTables(steps);
    ObjectNode report = Output.JSON.createObjectNode();
    RuleRestore rules = new RuleRestore(coordinators, output, overwrite, report.putObject("rules"));
    try (BackupReader reader = new BackupReader(file);
        Progress progress = new Progress("restoring", Files.size(file) >> 20, " MB")) {
      BackupPiece piece = checkedHead(reader, steps);
      steps.send(piece);
      streams.put(coordinators, output);
      for (TableSchema table : lackingTables) {
        TablesCommand.declare(coordinators, table);
      }
      for (piece = reader.next(); piece.hasRule(); piece = reader.next()) {
        if (!restore(steps, piece, report).has("abandoned")) {
          rules.add(piece.getRule(), steps.head().getTakenMs());
        }
      }
      ObjectNode lists = report.putObject("lists");
      for (; piece.hasList(); piece = reader.next()) {
        lists.put(
            piece.getList().getName(),
            ListRestore.run(steps, piece.getList(), reader, overwrite, output::note));
      }
      // Detection comes back before the history does.
      tell(steps, rules.put(steps.head().getTakenMs()));
      restoreRest(RestorePass.ALL_BUT_OPEN_CASES, steps, piece, reader, report, progress);
    }
    try (BackupReader reader = new BackupReader(file);
        Progress progress = new Progress("restoring open cases", Files.size(file) >> 20, " MB")) {
      restoreRest(
          RestorePass.OPEN_CASES, steps, checkedHead(reader, steps), reader, report, progress);
    }
    boolean allLive = rules.await();
    tell(steps, rules.fallBack(steps.head().getTakenMs()));
    allLive &= rules.await();
    noteLostConnectors(coordinators, steps.head());
    output.result(report, () -> print(report));
    boolean allListed =
        report.get("lists").valueStream().noneMatch(it -> it.asText().equals(ListRestore.REFUSED));
    return allLive && allListed ? 0 : Failures.FOUND_WANTING;
  }

  private void noteLostConnectors(Nodes coordinators, BackupHead head)
      throws IOException, InterruptedException {
    warnOfConnectors(head.getConnectorsList(), connectorsOf(coordinators), output::note);
  }

  static void warnOfConnectors(List<String> backedUp, JsonNode running, Consumer<String> warn) {
    List<String> lost = new ArrayList<>(backedUp);
    List<String> fromFiles = new ArrayList<>();
    for (JsonNode connector : running) {
      lost.remove(connector.get("name").asText());
      if (connector.get("from_file").asBoolean()) {
        fromFiles.add(connector.get("name").asText());
      }
    }
    if (!fromFiles.isEmpty()) {
      warn.accept(
          "warning: these connectors run with the settings in the nodes' files; if you had put or deleted any of them, do so again: "
              + String.join(", ", fromFiles));
    }
    if (!lost.isEmpty()) {
      warn.accept(
          "warning: a backup holds no connector's settings, and the cluster lacks these; put them again: "
              + String.join(", ", lost));
    }
  }

  /** A cluster below level 15 keeps none, and says that it needs that level. */
  private static JsonNode connectorsOf(Nodes coordinators)
      throws IOException, InterruptedException {
    try {
      return coordinators.get("/v1/connectors").get("connectors");
    } catch (Nodes.Refused refused) {
      if (!refused.problem.has("needed_level")) {
        throw refused;
      }
      return Output.JSON.createArrayNode();
    }
  }

  private static void tell(RestoreSteps steps, List<SavedRule> restored)
      throws IOException, InterruptedException {
    for (SavedRule version : restored) {
      steps.send(BackupPiece.newBuilder().setRule(version).build());
    }
  }

  private BackupPiece checkedHead(BackupReader reader, RestoreSteps steps) throws IOException {
    BackupPiece piece = reader.next();
    if (!piece.getHead().equals(steps.head())) {
      throw new IllegalArgumentException(file + " was replaced after it had been checked");
    }
    return piece;
  }

  private void restoreRest(
      RestorePass pass,
      RestoreSteps steps,
      BackupPiece first,
      BackupReader reader,
      ObjectNode report,
      Progress progress)
      throws IOException, InterruptedException {
    for (BackupPiece piece = first; !piece.hasEnd(); piece = reader.next()) {
      Optional<BackupPiece> part = pass.partOf(piece, steps.split());
      if (part.isPresent()) {
        restore(steps, part.get(), report);
      }
      progress.reach(reader.position() >> 20);
    }
  }

  /** The same as {@link StreamRestore#plan}, for the tables. */
  private static List<TableSchema> lackingTables(RestoreSteps steps)
      throws IOException, InterruptedException {
    List<TableSchema> present = StreamsCommand.declared(steps.coordinators()).tables();
    List<TableSchema> lacking = new ArrayList<>();
    for (String text : steps.head().getTablesList()) {
      TableSchema saved = Script.parseTable(text);
      TableSchema both = TableSchema.named(saved.name(), present).orElse(saved).widened(saved);
      Optional<String> refusal = saved.refusal(both);
      if (refusal.isPresent()) {
        throw new IllegalArgumentException(
            "the backup's table %s does not fit the cluster's, so nothing was restored: %s"
                .formatted(saved.name(), refusal.get()));
      } else if (!present.contains(both)) {
        lacking.add(both);
      }
    }
    return lacking;
  }

  private JsonNode restore(RestoreSteps steps, BackupPiece piece, ObjectNode report)
      throws IOException, InterruptedException {
    JsonNode outcomes = steps.send(piece);
    ObjectNode sums = report.withObjectProperty(Contents.kindOf(piece));
    outcomes
        .properties()
        .forEach(
            it -> sums.put(it.getKey(), sums.path(it.getKey()).asLong() + it.getValue().asLong()));
    if (outcomes.has("clashing")) {
      output.note(
          "version %d of %s has another text in this cluster; each alert keeps the text that raised it"
              .formatted(piece.getRule().getVersion(), piece.getRule().getName()));
    }
    return outcomes;
  }

  private void print(JsonNode report) {
    List<List<String>> rows = new ArrayList<>(List.of(List.of("WHAT", "OUTCOME")));
    for (Map.Entry<String, JsonNode> kind : report.properties()) {
      for (Map.Entry<String, JsonNode> it : kind.getValue().properties()) {
        rows.add(
            List.of(
                kind.getKey().replace('_', ' '),
                it.getValue().isNumber()
                    ? "%,d %s".formatted(it.getValue().asLong(), it.getKey())
                    : it.getKey() + ": " + it.getValue().asText()));
      }
    }
    output.table(rows);
    if (report
        .valueStream()
        .flatMap(JsonNode::valueStream)
        .anyMatch(it -> it.asText().equals("kept"))) {
      output.note(
          "what was kept has been changed since the backup; --overwrite puts the backup's in its place");
    }
  }
}
