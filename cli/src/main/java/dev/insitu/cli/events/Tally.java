package dev.insitu.cli.events;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts what became of the rows of files that are sent once, and sets the rejected ones aside. */
final class Tally implements Shipment.Listener, Closeable {
  private static final int MOST_ROWS_NAMED = 10;

  final Map<String, Long> saved = new TreeMap<>();
  long rejected;

  private final @Nullable Path folder;
  private final Consumer<String> notes;
  private final Set<Path> begun = new HashSet<>();

  /** What earlier runs have set aside under the present file's name. */
  private final LongSet setAsideEarlier = new LongOpenHashSet();

  private String source = "";
  private @Nullable Writer aside;

  /**
   * @param folder null if rejected rows are not kept
   */
  Tally(@Nullable Path folder, Consumer<String> notes) {
    this.folder = folder;
    this.notes = notes;
  }

  void begin(String nextSource) throws IOException {
    close();
    setAsideEarlier.clear();
    source = nextSource;
  }

  @Override
  public void onSaved(String site, long rows) {
    // A run that was killed before its first receipt never learned the name of its site.
    saved.merge(site, rows + Objects.requireNonNullElse(saved.remove(""), 0L), Long::sum);
  }

  @Override
  public void onRejected(Reject reject) throws IOException {
    if (++rejected <= MOST_ROWS_NAMED) {
      notes.accept("%s, line %d: %s".formatted(source, reject.line(), reject.reason()));
    }
    if (folder != null) {
      if (aside == null) {
        Path file = Reject.fileFor(folder, String.valueOf(Path.of(source).getFileName()));
        if (begun.add(file) && Files.exists(file)) {
          try (BufferedReader earlier =
              new BufferedReader(
                  new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
            earlier.lines().forEach(line -> setAsideEarlier.add(Fingerprints.of(line + "\n")));
          }
        }
        aside =
            new OutputStreamWriter(
                Files.newOutputStream(file, CREATE, APPEND), StandardCharsets.UTF_8);
      }
      String line = reject.toLine();
      if (!setAsideEarlier.contains(Fingerprints.of(line))) {
        aside.write(line);
      }
    }
  }

  /** For whoever must decide what to send again. */
  String summary() {
    return "%,d events were saved".formatted(saved.values().stream().mapToLong(n -> n).sum())
        + (rejected == 0
            ? ""
            : folder == null
                ? ", and %,d rows were left out".formatted(rejected)
                : ", and %,d rows were set aside in %s".formatted(rejected, folder));
  }

  @Override
  public void close() throws IOException {
    if (aside != null) {
      aside.close();
      aside = null;
    }
  }
}
