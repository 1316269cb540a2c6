package dev.insitu.cli.backup;

import static dev.insitu.protocol.list.ListVersions.editedMs;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.api.backup.BackupReader;
import dev.insitu.casework.backup.ListDigest;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.host.Folders;
import dev.insitu.ingest.Json;
import dev.insitu.ingest.ListFile;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.ListComparison;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.RestoreStep;
import dev.insitu.protocol.proto.SavedList;
import dev.insitu.rules.ListEntries;
import dev.insitu.rules.TableSchema;
import java.io.BufferedInputStream;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts one list or table back as an ordinary upload, whose lines have the reasons and expiries.
 * Before level 16, or if the file would be too large, those follow the upload as edits. All waits
 * in temporary files meanwhile.
 */
record ListRestore(
    RestoreSteps steps, Optional<TableSchema> table, Path entries, Path annotations) {
  static final String REFUSED = "refused";

  /**
   * Reads on to the list's last piece, and says in a word what has become of it. A refusal must not
   * keep the rest of the backup out, so it only gives a warning.
   */
  static String run(
      RestoreSteps steps,
      SavedList first,
      BackupReader reader,
      boolean overwrite,
      Consumer<String> warnings)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("insitu-list");
    try {
      ListRestore restore =
          new ListRestore(
              steps,
              TableSchema.find(first.getName(), steps.head().getTablesList()),
              folder.resolve("entries"),
              folder.resolve("annotations"));
      long nowMs =
          steps
              .coordinators()
              .clusterTime()
              .map(Long::parseLong)
              .orElseThrow(() -> new IOException("no coordinator knows the time yet"));
      ListComparison list = restore.unpack(first, reader, nowMs);
      try {
        return restore.put(list, overwrite, nowMs);
      } catch (Nodes.Refused refused) {
        warnings.accept("warning: " + list.getName() + " is refused: " + refused.getMessage());
        return REFUSED;
      }
    } finally {
      Folders.delete(folder);
    }
  }

  /**
   * It leaves out the entries that have expired since the backup, but not their expiries. An
   * interrupted restore may have brought them back without those.
   */
  private ListComparison unpack(SavedList first, BackupReader reader, long nowMs)
      throws IOException {
    ListComparison.Builder list =
        ListComparison.newBuilder().setName(first.getName()).setVersion(first.getVersion());
    try (Writer lines = openEntries();
        OutputStream notes = Files.newOutputStream(annotations)) {
      for (SavedList part = first; ; part = reader.next().getList()) {
        Set<String> expired = new HashSet<>();
        Map<String, ListEntry> noted = new HashMap<>();
        for (ListEntry entry : part.getAnnotatedList()) {
          if (entry.hasExpiresMs() && entry.getExpiresMs() <= nowMs) {
            expired.add(entry.getText());
          } else {
            noted.put(entry.getText(), entry);
            list.setNotesDigest(list.getNotesDigest() + ListDigest.ofNote(entry));
          }
        }
        if (part.getAnnotatedCount() > 0) {
          BackupPiece.newBuilder()
              .setList(part.toBuilder().clearChanges().clearLast())
              .build()
              .writeDelimitedTo(notes);
        }
        for (ChangeReader changes = new ChangeReader(part.getChanges().toByteArray());
            changes.advance(); ) {
          Change entry = changes.change();
          if (!expired.contains(entry.text())) {
            lines.append(lineOf(entry, noted.get(entry.text()))).append('\n');
            list.setSize(list.getSize() + 1).setDigest(list.getDigest() + entry.digest());
          }
        }
        if (part.getLast()) {
          return list.build();
        }
      }
    }
  }

  /** Each row names all its columns, so a table's file would be too large without compression. */
  private Writer openEntries() throws IOException {
    OutputStream file = Files.newOutputStream(entries);
    return new BufferedWriter(
        new OutputStreamWriter(table.isPresent() ? new QuickGzip(file) : file, UTF_8));
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream file) throws IOException {
      super(file, 1 << 16);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  private String lineOf(Change entry, @Nullable ListEntry note) {
    return table
        .map(
            it ->
                new String(
                    Json.object(json -> Json.writeRow(json, it, TableRows.valuesOf(entry, it))),
                    UTF_8))
        .orElseGet(() -> ListFile.format(entry.text(), note));
  }

  private Path withoutNotes() throws IOException {
    Path bare = entries.resolveSibling("bare entries");
    try (Writer lines = Files.newBufferedWriter(bare)) {
      ListFile.read(entries, entry -> lines.append(ListFile.format(entry)).append('\n'));
    }
    return bare;
  }

  /** Sites tell of their lists a moment after the coordinators have started. */
  private JsonNode compare(ListComparison list) throws IOException, InterruptedException {
    for (int seconds = 0; ; seconds++) {
      JsonNode compared = steps.send(RestoreStep.newBuilder().setComparison(list));
      if (!compared.get("standing").asText().equals("unknown") || seconds == 20) {
        return compared;
      }
      Thread.sleep(1000);
    }
  }

  private String put(ListComparison list, boolean overwrite, long beganMs)
      throws IOException, InterruptedException {
    JsonNode compared = compare(list);
    // Only a new change outdoes one that a site may yet bring back.
    String standing =
        overwrite && compared.path("may_lack_changes").asBoolean()
            ? "changed"
            : compared.get("standing").asText();
    if (standing.equals("same")) {
      return "present";
    }
    SavedList onlyLost = SavedList.newBuilder().setOnlyLostReasons(true).build();
    if (standing.equals("alike")) {
      return sendAnnotations(onlyLost) ? "restored" : "present";
    } else if (!standing.equals("older") && !standing.equals("acted_on") && !overwrite) {
      sendAnnotations(onlyLost);
      return "kept";
    }
    Query query = list.getSize() == 0 ? Query.NONE.with("empty", true) : Query.NONE;
    String path =
        (table.isPresent() ? "/v1/tables/" : "/v1/lists/") + Nodes.segment(list.getName());
    boolean isOneChange =
        table.isPresent()
            || (compared.path("takes_notes").asBoolean()
                && Files.size(entries) <= ListEntries.MOST_FILE_BYTES);
    Path file = isOneChange ? entries : withoutNotes();
    JsonNode put;
    if (standing.equals("older")) {
      // Under its old date, it is no change that a newer backup would have to keep. It counts as
      // asked for well before the comparison, so the edits which that missed stay on top of it.
      put =
          steps
              .coordinators()
              .upload(
                  query.with("changed_at", editedMs(list.getVersion())).on(path),
                  file,
                  beganMs - Time.CLOCKS_DIFFER_MS);
    } else if (!overwrite) {
      // All that rules have added since the backup stays on top of it.
      long savedMs = editedMs(list.getVersion());
      put =
          steps
              .coordinators()
              .uploadAsOf(query.with("changed_at", savedMs).on(path), file, savedMs);
    } else {
      put = steps.coordinators().upload(path, query, file);
    }
    if (!isOneChange) {
      sendAnnotations(SavedList.newBuilder().setRestoredAs(put.get("version").asLong()).build());
    }
    return "restored";
  }

  /** Returns whether the list lacked any. */
  private boolean sendAnnotations(SavedList conditions) throws IOException, InterruptedException {
    boolean lacked = false;
    try (InputStream notes = new BufferedInputStream(Files.newInputStream(annotations))) {
      for (BackupPiece piece = BackupPiece.parseDelimitedFrom(notes);
          piece != null;
          piece = BackupPiece.parseDelimitedFrom(notes)) {
        SavedList.Builder part = piece.getList().toBuilder().mergeFrom(conditions);
        lacked |= steps.send(BackupPiece.newBuilder().setList(part).build()).has("restored");
      }
    }
    return lacked;
  }
}
