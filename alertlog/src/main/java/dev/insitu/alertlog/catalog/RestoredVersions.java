package dev.insitu.alertlog.catalog;

import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.Namesake;
import dev.insitu.protocol.proto.Namesakes;
import dev.insitu.protocol.proto.SavedRule;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Severity;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The part of the {@link RuleHistory} that restores write. A version keeps its number, which its
 * alerts' ids hold. If this log has another text under that number, the backup's is its namesake.
 */
public final class RestoredVersions {
  /** Before level 12 a number had one namesake at most, with no dates. */
  private static final String UNDATED = "rule of a backup/";

  private static final String NAMESAKES = "rule namesakes/";
  private static final String CHANGED = "rule restored/";

  private final RuleHistory history;

  RestoredVersions(RuleHistory history) {
    this.history = history;
  }

  /** When a user made the change that a backup's version stands for. */
  public static long changedMs(SavedRule saved, long backedUpMs) {
    if (saved.hasChangedMs()) {
      return saved.getChangedMs();
    }
    return saved.hasFromMs() ? Math.max(0, saved.getFromMs()) : backedUpMs;
  }

  /** The same for a version of this log, if a restore has put it. */
  public OptionalLong changedMs(String name, int version, String text) {
    byte[] row = history.get(changedRow(name, version, text));
    return row == null ? OptionalLong.empty() : OptionalLong.of(Rows.number(row, 1));
  }

  void noteChange(String name, int version, String text, long changedMs) {
    long knownMs = changedMs(name, version, text).orElse(0);
    history.write(changedRow(name, version, text), Rows.of(Math.max(knownMs, changedMs)));
  }

  /**
   * When a version counts as asked for. One that a restore has put keeps the date of its change, so
   * it yields to a later one that only a site knows of, but to none that this log has had.
   */
  long requestedMs(RuleVersion version, FeatureLevel level) {
    String name = version.rule().name();
    OptionalLong changedMs = changedMs(name, version.version(), version.rule().text());
    return changedMs.isPresent() && level.allows(FeatureLevel.V13)
        ? Math.max(changedMs.getAsLong(), history.of(name).requestedMs() + 1)
        : version.fromMs();
  }

  void remember(SavedRule saved, boolean isRunning, FeatureLevel level) {
    String name = saved.getName();
    boolean dated = level.allows(FeatureLevel.V12);
    if (dated && saved.hasChangedMs()) {
      int version = saved.getRestoredAs() > 0 ? saved.getRestoredAs() : saved.getVersion();
      noteChange(name, version, saved.getText(), saved.getChangedMs());
    }
    Optional<Rule> own = history.rule(name, saved.getVersion());
    if (own.isEmpty()) {
      history.put(RuleHistory.parse(saved), saved.getVersion());
    } else if (!own.get().text().equals(saved.getText())) {
      if (dated) {
        addNamesake(saved);
      } else {
        history.write(
            UNDATED + saved.getVersion() + "/" + name,
            RuleHistory.encode(RuleHistory.parse(saved)));
      }
      return;
    }
    // A backup ends its live versions when it is taken, so a later one knows better.
    SavedRule.Builder known = history.saved(name, saved.getVersion());
    boolean lastedLonger =
        dated && known.getFromMs() == saved.getFromMs() && known.getUntilMs() < saved.getUntilMs();
    if (!isRunning && saved.hasUntilMs() && (!known.hasUntilMs() || lastedLonger)) {
      history.noteTenure(name, saved.getVersion(), saved.getFromMs(), saved.getUntilMs());
    }
  }

  private void addNamesake(SavedRule saved) {
    Namesakes.Builder row = Namesakes.newBuilder();
    for (Namesake known : dated(saved.getName(), saved.getVersion())) {
      if (!known.getRule().getText().equals(saved.getText())) {
        row.addVersions(known);
      } else if (known.getRule().getUntilMs() >= saved.getUntilMs()) {
        return;
      }
    }
    row.addVersions(
        Namesake.newBuilder()
            .setRule(saved)
            .setSeverity(RuleHistory.parse(saved).severity().map(Severity::name).orElse("")));
    history.write(
        NAMESAKES + saved.getVersion() + "/" + saved.getName(), row.build().toByteArray());
  }

  /** The other texts that this number has had in backups. */
  public List<SavedRule> namesakesOf(String name, int version) {
    return dated(name, version).stream().map(Namesake::getRule).toList();
  }

  /** Whether this number has had another text in any backup. */
  public boolean hasNamesakes(String name, int version) {
    return Stream.of(NAMESAKES, UNDATED)
        .anyMatch(kind -> history.get(kind + version + "/" + name) != null);
  }

  /** The version that raised a restored alert, unless that is this log's own of its number. */
  public Optional<Namesake> namesakeOf(Command.Alert restored) {
    List<Namesake> namesakes = dated(restored.rule(), restored.version());
    if (namesakes.isEmpty()) {
      return undated(restored.rule(), restored.version());
    }
    // Of the versions that were in force then, it is the one that ended first.
    long atMs = Math.min(restored.endMs(), restored.raisedAtMs());
    Namesake own =
        Namesake.newBuilder()
            .setRule(history.tenureOf(restored.rule(), restored.version()))
            .build();
    return Stream.concat(namesakes.stream(), Stream.of(own))
        .filter(it -> it.getRule().hasUntilMs())
        .filter(
            it -> it.getRule().getFromMs() <= restored.endMs() && atMs <= it.getRule().getUntilMs())
        .min(Comparator.comparingLong(it -> it.getRule().getUntilMs()))
        .filter(namesakes::contains);
  }

  private List<Namesake> dated(String name, int version) {
    byte[] row = history.get(NAMESAKES + version + "/" + name);
    return row == null ? List.of() : Protos.parse(Namesakes.parser(), row).getVersionsList();
  }

  private Optional<Namesake> undated(String name, int version) {
    return Optional.ofNullable(history.get(UNDATED + version + "/" + name))
        .map(RuleHistory::decode)
        .map(
            rule ->
                Namesake.newBuilder()
                    .setRule(RuleHistory.describe(SavedRule.newBuilder(), rule, version))
                    .setSeverity(rule.severity().map(Severity::name).orElse(""))
                    .build());
  }

  private static String changedRow(String name, int version, String text) {
    return CHANGED + RuleVersion.tag(version, text) + "/" + name;
  }
}
