package dev.insitu.server.list;

import dev.insitu.ingest.ListFile;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TableFile;
import dev.insitu.protocol.list.Change;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The body of an upload: the entries of a list, or the rows of a table. */
interface UploadedFile {
  interface Sink {
    void accept(Change entry) throws IOException;
  }

  void read(Sink sink) throws IOException;

  /** A list may have an entry twice, but a table is refused for it. */
  default void onRepeated(Change entry) throws IOException {}

  static UploadedFile ofList(Path file) {
    return sink -> ListFile.read(file, entry -> sink.accept(Change.of(entry, true)));
  }

  record OfTable(Path file, TableSchema table, FileForm form, Consumer<String> notes)
      implements UploadedFile {
    @Override
    public void read(Sink sink) throws IOException {
      TableFile.read(lines(), table, form, notes, (row, values, line) -> sink.accept(row));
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
