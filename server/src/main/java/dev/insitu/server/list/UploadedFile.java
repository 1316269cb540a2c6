package dev.insitu.server.list;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.ingest.ListFile;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TableFile;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The body of an upload: the entries of a list, or the rows of a table. */
interface UploadedFile {
  interface Sink {
    void accept(Change entry) throws IOException;
  }

  void read(Sink sink) throws IOException;

  /** A list may have an entry twice, but a table is refused for it. */
  default void onRepeated(Change entry) throws IOException {}

  /** Which of two lines with the same entry counts. */
  default Change choose(Change one, Change other) {
    return one;
  }

  /** The values of a list's entry are its reason and its expiry, if it has either. */
  record OfList(Path file) implements UploadedFile {
    @Override
    public void read(Sink sink) throws IOException {
      ListFile.readNoted(
          file,
          (entry, note) ->
              sink.accept(
                  note == null
                      ? Change.of(entry, true)
                      : new Change(entry.getBytes(UTF_8), true, note.toByteArray())));
    }

    /** The one that lasts longer counts, as when the copies of two sites have been joined. */
    @Override
    public Change choose(Change one, Change other) {
      return endOf(other) > endOf(one) ? other : one;
    }

    private static long endOf(Change entry) {
      ListEntry note = Protos.parse(ListEntry.parser(), entry.values());
      return note.hasExpiresMs() ? note.getExpiresMs() : Long.MAX_VALUE;
    }
  }

  /**
   * @param onLacking takes the optional columns that the file lacks
   */
  record OfTable(
      Path file,
      TableSchema table,
      FileForm form,
      Consumer<String> notes,
      Consumer<List<Schema.Column>> onLacking)
      implements UploadedFile {
    @Override
    public void read(Sink sink) throws IOException {
      onLacking.accept(
          TableFile.read(lines(), table, form, notes, (row, values, line) -> sink.accept(row)));
    }

    /** Only a second reading finds the line, since a sort that kept it would be slower. */
    @Override
    public void onRepeated(Change entry) throws IOException {
      int[] seen = {0};
      TableFile.read(
          lines(),
          table,
          form,
          note -> {},
          (row, values, line) -> {
            if (Change.ORDER.compare(row, entry) == 0 && ++seen[0] > 1) {
              throw TableFile.repeated(table.name(), row.text(), line);
            }
          });
    }

    private Lines lines() throws IOException {
      return Lines.open(table.name(), Files.newInputStream(file));
    }
  }
}
