package dev.insitu.server.runtime;

import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import dev.insitu.rules.Script;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the operator where this node's rules file disagrees with the cluster. The file only founds
 * a cluster, so an edit of it has no effect, which its author must be told.
 */
public final class RulesFileCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RulesFileCheck.class);

  private final Path path;
  private final Script file;
  private long checkedVersion;
  private List<String> streamConflicts = List.of();
  private List<String> idleRules = List.of();

  RulesFileCheck(Path path, Script file, NodeMetrics metrics) {
    this.path = path;
    this.file = file;
    metrics.coreGauge(
        "insitu_rules_file_conflicts",
        "Streams of this node's rules file that the cluster lacks, or has with other columns",
        () -> streamConflicts.size());
  }

  /** Logs what is new. Called on the core thread. */
  public void compareWith(Message.Catalog catalog) {
    if (catalog.version() == checkedVersion
        || catalog.version() == Message.Catalog.NONE.version()) {
      return;
    }
    checkedVersion = catalog.version();
    List<String> conflicts = streamConflicts(file, catalog);
    if (!conflicts.isEmpty() && !conflicts.equals(streamConflicts)) {
      LOG.warn(
          "{} disagrees with the cluster and is ignored: {}. Streams change only by 'insitu streams put'",
          path,
          String.join("; ", conflicts));
    }
    streamConflicts = conflicts;
    List<String> idle =
        file.rules().stream().filter(rule -> !isInForce(rule, catalog)).map(Rule::name).toList();
    if (!idleRules.containsAll(idle)) {
      LOG.warn(
          "The rules {} are not in force as {} has them. Rules change only by 'insitu rules put'",
          idle,
          path);
    }
    idleRules = idle;
  }

  /** For {@code status}. Rules are not in it, since they are meant to change without the file. */
  Optional<String> warning() {
    return streamConflicts.stream()
        .findFirst()
        .map(conflict -> "its rules file is ignored, as " + conflict);
  }

  /** A file that merely lacks the streams and columns which were added later is in agreement. */
  static List<String> streamConflicts(Script file, Message.Catalog catalog) {
    List<String> conflicts = new ArrayList<>();
    for (Schema own : file.streams()) {
      Schema shared =
          Schema.named(own.name(), catalog.streams()).map(Schema::declared).orElse(null);
      if (shared == null) {
        conflicts.add("the cluster has no stream " + own.name());
      } else if (SchemaEvolution.refusal(own, shared).isPresent()) {
        conflicts.add("it has %s but the cluster has %s".formatted(own.text(), shared.text()));
      }
    }
    return conflicts;
  }

  private static boolean isInForce(Rule rule, Message.Catalog catalog) {
    return catalog.lanes().stream()
        .flatMap(lane -> lane.members().stream())
        .filter(member -> member.untilMs() == Time.MAX_TIME && !member.preparing())
        .map(LaneSpec.Member::text)
        .anyMatch(rule.text()::equals);
  }
}
