package dev.insitu.cli.backup;

import dev.insitu.casework.backup.EventLayouts;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.rules.StreamsCommand;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives a cluster a backup's streams and columns. It also gives them a longer lateness, unless a
 * user has changed that since.
 *
 * @param notes what it does about each lateness that is shorter than the backup's
 */
record StreamRestore(List<Schema> lacking, List<String> notes) {
  /** It refuses a cluster whose own streams can't be reconciled with the backup's. */
  static StreamRestore plan(RestoreSteps steps, boolean overwrite)
      throws IOException, InterruptedException {
    return plan(
        EventLayouts.streamsOf(steps.head()),
        StreamsCommand.fetch(steps.coordinators()),
        StreamsCommand.latenessChangesMs(steps.coordinators()),
        overwrite);
  }

  static StreamRestore plan(
      List<Schema> backedUp, List<Schema> present, Map<String, Long> changesMs, boolean overwrite) {
    List<Schema> lacking = new ArrayList<>();
    List<String> notes = new ArrayList<>();
    for (Schema stored : backedUp) {
      Schema saved = stored.declared();
      Schema own = Schema.named(saved.name(), present).orElse(null);
      Schema both = own == null ? saved : SchemaEvolution.widen(own, saved);
      long lateMs = own == null ? saved.lateMs() : own.lateMs();
      if (lateMs < saved.lateMs()) {
        boolean isKept =
            !overwrite && changesMs.getOrDefault(saved.name(), 0L) > saved.lateness().changedMs();
        notes.add(
            (isKept
                    ? "%s keeps its lateness of %s, which was set after the backup's %s; --overwrite puts that back"
                    : "the lateness of %s goes from %s to the backup's %s")
                .formatted(saved.name(), Lateness.words(lateMs), Lateness.words(saved.lateMs())));
        lateMs = isKept ? lateMs : saved.lateMs();
      }
      both = both.withLateness(Lateness.of(lateMs));
      Optional<String> refusal = SchemaEvolution.refusal(saved, both);
      if (refusal.isPresent()) {
        throw new IllegalArgumentException(
            "the backup's stream %s does not fit the cluster's, so nothing was restored: %s"
                .formatted(saved.name(), refusal.get()));
      } else if (!both.equals(own)) {
        lacking.add(both);
      }
    }
    return new StreamRestore(lacking, notes);
  }

  void put(Nodes coordinators, Output output) throws IOException, InterruptedException {
    for (Schema stream : lacking) {
      StreamsCommand.put(coordinators, stream);
    }
    notes.forEach(output::note);
  }
}
