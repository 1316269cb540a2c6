package dev.insitu.cli.events;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts what became of the rows of files that are sent once, and sets the rejected ones aside. */
final class Tally implements Shipment.Listener, Closeable {
  private static final int MOST_ROWS_NAMED = 10;

  final Map<String, Long> saved = new TreeMap<>();
  final Map<String, Long> repeats = new TreeMap<>();
  long rejected;

  private final @Nullable Path folder;
  private final Consumer<String> notes;
  private final Set<Path> begun = new HashSet<>();

  /** What earlier runs have set aside under the present file's name. */
  private EqualRows setAsideEarlier = new EqualRows();

  private String source = "";
  private @Nullable OutputStream aside;

  /**
   * @param folder null if rejected rows are not kept
   */
  Tally(@Nullable Path folder, Consumer<String> notes) {
    this.folder = folder;
    this.notes = notes;
  }

  void begin(String nextSource) throws IOException {
    close();
    setAsideEarlier = new EqualRows();
    source = nextSource;
  }

  @Override
  public void onSaved(String site, long savedRows, long repeatedRows) {
    saved.merge(site, savedRows, Long::sum);
    repeats.merge(site, repeatedRows, Long::sum);
  }

  @Override
  public boolean mayStop() {
    return true;
  }

  /** A row that is ahead shows a wrong clock or zone, which spoils the others too. */
  @Override
  public void stopIfDue(Row row, Refusal refusal) {
    if (refusal.line() < 2) {
      throw new IllegalArgumentException(refusal.reason());
    } else if (folder == null ? !refusal.isTooOld() : refusal.isAhead()) {
      throw mistake(row, refusal.reason());
    }
  }

  IllegalArgumentException mistake(Row row, String reason) {
    return new IllegalArgumentException("%s, line %d: %s".formatted(source, row.line(), reason));
  }

  static long sum(Map<String, Long> bySite) {
    return bySite.values().stream().mapToLong(n -> n).sum();
  }

  @Override
  public synchronized void onRejected(Reject reject) throws IOException {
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
            for (String line; (line = earlier.readLine()) != null; ) {
              isKnown(line + "\n");
            }
          }
        }
        aside = Files.newOutputStream(file, CREATE, APPEND);
      }
      String line = reject.toLine();
      if (!isKnown(line)) {
        // Each line is one write, so that a kill leaves none half done.
        aside.write(line.getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  /** A line begins with its row's number, by which those of one run are nearly in order. */
  private boolean isKnown(String line) throws IOException {
    return setAsideEarlier.add(Fingerprints.of(line), line.split(",", 2)[0]) > 0;
  }

  /** For whoever must decide what to send again. */
  String summary() {
    return "%,d events were saved, %,d rows were repeats".formatted(sum(saved), sum(repeats))
        + (rejected == 0
            ? ""
            : folder == null
                ? ", and %,d rows were left out".formatted(rejected)
                : ", and %,d rows were set aside in %s".formatted(rejected, folder));
  }

  @Override
  public void close() throws IOException {
    setAsideEarlier.close();
    if (aside != null) {
      aside.close();
      aside = null;
    }
  }
}
