package dev.insitu.cli.backup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.api.backup.BackupReader;
import dev.insitu.casework.backup.SplitCases;
import dev.insitu.cli.Output;
import dev.insitu.cli.Progress;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a backup holds. To read that is to check the whole file. */
record Contents(BackupHead head, long bytes, Map<String, Long> counts, SplitCases split) {
  static Contents of(Path file) throws IOException {
    try (BackupReader reader = new BackupReader(file);
        Progress progress = new Progress("checking", Files.size(file) >> 20, " MB")) {
      BackupHead head = reader.next().getHead();
      Contents contents =
          new Contents(head, Files.size(file), new LinkedHashMap<>(), new SplitCases());
      contents.add("streams", head.getStreamsCount());
      List.of("rules", "rule_versions", "lists", "list_entries")
          .forEach(kind -> contents.add(kind, 0));

      for (BackupPiece piece = reader.next(); !piece.hasEnd(); piece = reader.next()) {
        contents.add("rules", piece.getRule().getWanted() ? 1 : 0);
        contents.split.note(piece);
        contents.add("lists", piece.getList().getLast() ? 1 : 0);
        long count =
            (piece.hasRule() ? 1L : 0L)
                + piece.getRecords().getRecordsCount()
                + piece.getAudit().getRecordsCount();
        for (ChangeReader entries = new ChangeReader(piece.getList().getChanges().toByteArray());
            entries.advance(); ) {
          count++;
        }
        count +=
            piece.getCases().getCasesList().stream().filter(part -> !part.getContinued()).count();
        contents.add(kindOf(piece), count);
        progress.reach(reader.position() >> 20);
      }
      return contents;
    }
  }

  /** What the things in a piece are called. */
  static String kindOf(BackupPiece piece) {
    return switch (piece.getKindCase()) {
      case RULE -> "rule_versions";
      case LIST -> "list_entries";
      case RECORDS -> piece.getRecords().getShadow() ? "shadow_records" : "alert_records";
      case CASES -> "cases";
      default -> "audit_records";
    };
  }

  private void add(String kind, long count) {
    counts.merge(kind, count, Long::sum);
  }

  void print(Output output, Path file) throws IOException {
    ObjectNode json =
        Output.JSON
            .createObjectNode()
            .put("file", file.toString())
            .put("bytes", bytes)
            .put("taken_at", head.getTakenMs())
            .put("build", head.getBuild());
    counts.forEach(json::put);
    output.result(
        json,
        () -> {
          output.line(
              "%s is a whole backup of %s, in %,d bytes"
                  .formatted(file, Output.preciseTime(head.getTakenMs()), bytes));
          output.table(
              counts.entrySet().stream()
                  .map(it -> List.of(it.getKey().replace('_', ' '), "%,d".formatted(it.getValue())))
                  .toList());
        });
  }
}
