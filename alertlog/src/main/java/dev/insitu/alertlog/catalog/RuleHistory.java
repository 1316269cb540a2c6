package dev.insitu.alertlog.catalog;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeSetMember;
import dev.insitu.protocol.proto.RuleStamp;
import dev.insitu.protocol.proto.SavedRule;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Severity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What is remembered of every rule version that was live, and of every rule name and catalog
 * version. It grows with each change, so it lies in the store, and only the versions that lanes
 * still hold are on the heap. The log's thread has the one that writes. Any thread may read a
 * {@link #view}.
 */
public final class RuleHistory {
  private static final String NAMES = "rule name/";
  private static final String ASKED = "rule asked/";
  private static final String HEARD = "rule heard/";
  private static final String ALERTED = "rule alerted/";
  private static final String ANSWERED = "rule answered/";
  private static final String DELETED = "rule deleted/";
  private static final String SET = "rule set/";
  private static final String VERSIONS = "rule version/";
  private static final String TENURES = "rule tenure/";
  private static final String SEVERITIES = "rule severity/";
  private static final byte[] FORGOTTEN = {};

  /**
   * No link holds a change up for so long. An alert that is further ahead of one is from before
   * cluster time was set back, and must not put the change off until then.
   */
  private static final long LONGEST_HOLDUP_MS = 60_000;

  record VersionId(String name, int version) {}

  /**
   * A version, and the span in which it was in force if that has ended at feature level 9.
   *
   * @param changedMs if a restore has put it, when a user made the change that it brought back
   * @param namesakes the other texts that its number has had in backups
   */
  public record Recorded(
      int version,
      String text,
      OptionalLong fromMs,
      OptionalLong untilMs,
      OptionalLong changedMs,
      List<SavedRule> namesakes) {}

  /**
   * @param lastVersion 0 if no rule has had this name
   * @param requestedMs when an operator asked for the last change of the rule that took effect
   * @param changedMs when it did
   * @param reachMs how long after its end an alert still bears on windows. It stands for the hits
   *     of every version within QUIET, and its evidence keeps windows pending for one WITHIN.
   */
  public record OfName(int lastVersion, long requestedMs, long changedMs, long reachMs) {}

  private final KeyValueStore store;
  private final Map<VersionId, Rule> held;
  private final Map<String, byte[]> unwritten = new TreeMap<>();

  /** Some of the versions that are noted to have alerted, to spare noting it for each alert. */
  private final Set<VersionId> alerted = new HashSet<>();

  /** Some of the rows that {@link #noteAnswered} writes, to spare reading one for each alert. */
  private final Map<String, Long> answeredMs = new HashMap<>();

  /**
   * The last deletion. Its receipt is made when its row is in a batch, and not yet in the store.
   */
  private Map<String, RuleSet.Deleted> justDeleted = Map.of();

  RuleHistory(KeyValueStore store) {
    this(store, new HashMap<>());
  }

  private RuleHistory(KeyValueStore store, Map<VersionId, Rule> held) {
    this.store = store;
    this.held = held;
  }

  /** Keeps just these versions on the heap, and returns a reader that does so too. */
  RuleHistory view(Set<VersionId> ids) {
    held.keySet().retainAll(ids);
    alerted.retainAll(ids);
    answeredMs.clear();
    ids.forEach(id -> rule(id.name(), id.version()).ifPresent(rule -> held.put(id, rule)));
    return new RuleHistory(store, Map.copyOf(held));
  }

  /** A version, with the columns that its stream had when it was made. */
  public Optional<Rule> rule(String name, int version) {
    return Optional.ofNullable(held.get(new VersionId(name, version)))
        .or(() -> Optional.ofNullable(get(versionRow(name, version))).map(RuleHistory::decode));
  }

  static byte[] encode(Rule rule) {
    ByteWriter row = new ByteWriter();
    List<Schema> streams = rule.stream().sources();
    row.writeString(streams.get(0).storedText());
    row.writeString(rule.text());
    streams.stream().skip(1).forEach(further -> row.writeString(further.storedText()));
    return row.toByteArray();
  }

  void put(Rule rule, int version) {
    unwritten.put(versionRow(rule.name(), version), encode(rule));
    held.put(new VersionId(rule.name(), version), rule);
    // A restored log may use a number again.
    if (rule.severity().isPresent() || get(severityRow(rule.name(), version)) != null) {
      unwritten.put(
          severityRow(rule.name(), version),
          rule.severity().map(it -> Rows.of(it.name())).orElse(FORGOTTEN));
    }
    OfName old = of(rule.name());
    long reachMs = Math.max(old.reachMs(), Math.max(rule.quietMs(), rule.withinMs()));
    unwritten.put(
        NAMES + rule.name(),
        Rows.of(Math.max(old.lastVersion(), version), old.requestedMs(), old.changedMs(), reachMs));
  }

  /**
   * That of a version. It has a row of its own, since it is read for every record that is served.
   */
  public Optional<Severity> severityOf(String name, int version) {
    Rule rule = held.get(new VersionId(name, version));
    return rule != null
        ? rule.severity()
        : Optional.ofNullable(get(severityRow(name, version)))
            .flatMap(row -> Severity.named(new String(row, UTF_8)));
  }

  /** That of the text which raised it. A restored alert's may be a namesake. */
  public Optional<Severity> severityOf(Command.Alert alert, boolean isRestored) {
    return Optional.of(alert)
        .filter(it -> isRestored)
        .flatMap(restored()::namesakeOf)
        .map(it -> Severity.named(it.getSeverity()))
        .orElseGet(() -> severityOf(alert.rule(), alert.version()));
  }

  void noteTenure(String name, int version, long fromMs, long untilMs) {
    unwritten.put(TENURES + version + "/" + name, Rows.of(fromMs, untilMs));
  }

  /**
   * Those that have been live, and any that is preparing or was just refused, newest first. It goes
   * through the numbers of all rules' versions, and holds only the texts that it returns.
   */
  public List<Recorded> versionsOf(String name, long before, int limit) {
    List<Integer> numbers = new ArrayList<>();
    forEachVersion(
        (rule, version) -> {
          if (rule.equals(name) && version < before) {
            numbers.add(version);
          }
        });
    return numbers.stream()
        .sorted(Comparator.reverseOrder())
        .flatMap(version -> recorded(name, version).stream())
        .limit(limit)
        .toList();
  }

  private Optional<Recorded> recorded(String name, int version) {
    byte[] row = get(versionRow(name, version));
    if (row == null) {
      return Optional.empty();
    }
    ByteReader in = new ByteReader(row);
    in.readString();
    String text = in.readString();
    byte[] tenure = get(TENURES + version + "/" + name);
    return Optional.of(
        new Recorded(
            version,
            text,
            tenure == null ? OptionalLong.empty() : OptionalLong.of(Rows.number(tenure, 2)),
            tenure == null ? OptionalLong.empty() : OptionalLong.of(Rows.number(tenure, 1)),
            restored().changedMs(name, version, text),
            restored().namesakesOf(name, version)));
  }

  /** Shows the visitor the name and the number of every version. */
  public void forEachVersion(BiConsumer<String, Integer> visitor) {
    scan(
        VERSIONS,
        (key, row) -> {
          String[] parts = key.split("/", 3);
          visitor.accept(parts[2], Integer.parseInt(parts[1]));
        });
  }

  /** A version as a backup holds it. */
  public SavedRule.Builder saved(String name, int version) {
    return describe(tenureOf(name, version), rule(name, version).orElseThrow(), version);
  }

  static SavedRule.Builder describe(SavedRule.Builder saved, Rule rule, int version) {
    return saved
        .setName(rule.name())
        .setVersion(version)
        .setText(rule.text())
        .addAllStreams(rule.stream().sources().stream().map(Schema::storedText).toList());
  }

  /** It has only the version's dates, and those only if it has ended. */
  SavedRule.Builder tenureOf(String name, int version) {
    SavedRule.Builder saved = SavedRule.newBuilder();
    byte[] tenure = get(TENURES + version + "/" + name);
    return tenure == null
        ? saved
        : saved.setFromMs(Rows.number(tenure, 2)).setUntilMs(Rows.number(tenure, 1));
  }

  public static Rule parse(SavedRule saved) {
    return StoredRules.parse(saved.getText(), saved.getStreamsList());
  }

  public RestoredVersions restored() {
    return new RestoredVersions(this);
  }

  void write(String key, byte[] row) {
    unwritten.put(key, row);
  }

  private void scan(String prefix, BiConsumer<String, byte[]> reader) {
    byte[] from = Rows.of(prefix);
    byte[] until = from.clone();
    until[until.length - 1]++;
    store.scan(
        STATE,
        from,
        until,
        (key, row) -> {
          reader.accept(new String(key, UTF_8), row);
          return true;
        });
  }

  /** Only for a version that was never live, and so has raised no alert. Its number stays used. */
  void forget(String name, int version) {
    unwritten.put(versionRow(name, version), FORGOTTEN);
    held.remove(new VersionId(name, version));
  }

  /** Whether this log has published an alert of the version, whose id then holds its number. */
  boolean hasAlerted(String name, int version) {
    return get(ALERTED + version + "/" + name) != null;
  }

  void noteAlerted(Batch batch, String name, int version) {
    if (alerted.add(new VersionId(name, version))) {
      batch.put(STATE, Rows.of(ALERTED + version + "/" + name), Rows.of(1));
    }
  }

  /** Notes that an alert shows the rule to have been in force at this instant. */
  void noteAnswered(Batch batch, String name, long timeMs) {
    if (timeMs > answeredMs.computeIfAbsent(name, this::answeredMs)) {
      answeredMs.put(name, timeMs);
      batch.put(STATE, Rows.of(ANSWERED + name), Rows.of(timeMs));
    }
  }

  private long answeredMs(String name) {
    byte[] row = get(ANSWERED + name);
    return row == null ? Time.MIN_TIME : Rows.number(row, 1);
  }

  void noteDeleted(String name, RuleSet.Deleted deleted) {
    unwritten.put(DELETED + name, Rows.of(deleted.version(), deleted.fromMs()));
    justDeleted = Map.of(name, deleted);
  }

  Optional<RuleSet.Deleted> lastDeleted(String name) {
    if (justDeleted.containsKey(name)) {
      return Optional.of(justDeleted.get(name));
    }
    return Optional.ofNullable(get(DELETED + name))
        .map(row -> new RuleSet.Deleted((int) Rows.number(row, 2), Rows.number(row, 1)));
  }

  void putSetMember(String name, ChangeSetMember member) {
    unwritten.put(SET + name, member.toByteArray());
  }

  /** The part that the rule's newest version has in a {@link ChangeSet}, if any. */
  Optional<ChangeSetMember> setMemberOf(NamedRule rule) {
    byte[] row = get(SET + rule.name());
    try {
      return Optional.ofNullable(row == null ? null : ChangeSetMember.parseFrom(row))
          .filter(it -> rule.newest().filter(own -> own.version() == it.getVersion()).isPresent());
    } catch (InvalidProtocolBufferException damaged) {
      throw new IllegalStateException(damaged);
    }
  }

  /** Whether the rule's candidate is prepared, and waits only for the rest of its set. */
  boolean awaitsItsSet(NamedRule rule) {
    return setMemberOf(rule).filter(ChangeSetMember::getReady).isPresent();
  }

  public OfName of(String name) {
    byte[] row = get(NAMES + name);
    return row == null
        ? new OfName(0, Time.MIN_TIME, Time.MIN_TIME, 0)
        : new OfName(
            (int) Rows.number(row, 4),
            Rows.number(row, 3),
            Rows.number(row, 2),
            Rows.number(row, 1));
  }

  /**
   * Changes may cross on their way to the log, or be held up. None takes effect before the change
   * or the alert that is ahead of it there.
   */
  long changeInTurn(String name, long requestedMs, long fromMs) {
    OfName old = of(name);
    long changedMs = Math.max(old.changedMs(), fromMs);
    if (answeredMs(name) < fromMs + LONGEST_HOLDUP_MS) {
      changedMs = Math.max(changedMs, answeredMs(name) + 1);
    }
    unwritten.put(
        NAMES + name,
        Rows.of(
            old.lastVersion(), Math.max(old.requestedMs(), requestedMs), changedMs, old.reachMs()));
    return changedMs;
  }

  /** See {@link RuleSet#lastAskedMs}. */
  long lastAskedMs(String name) {
    byte[] row = get(ASKED + name);
    return row == null ? 0 : Rows.number(row, 1);
  }

  /**
   * Whether a change that was asked for at this instant would undo one that was asked for later.
   */
  boolean isOvertaken(String name, long askedMs) {
    return lastAskedMs(name) > askedMs + Time.CLOCKS_DIFFER_MS;
  }

  /** See {@link RuleSet#lastHeardMs}. It has a row only while a restore's put is the last. */
  long lastHeardMs(String name) {
    byte[] row = get(HEARD + name);
    return row == null ? lastAskedMs(name) : Rows.number(row, 1);
  }

  /** Dates the put that was just asked for by the change that it brings back. */
  void backdate(String name, long heardMs) {
    unwritten.put(HEARD + name, Rows.of(heardMs));
  }

  void noteAsked(String name, long askedMs) {
    if (askedMs > lastAskedMs(name)) {
      unwritten.put(ASKED + name, Rows.of(askedMs));
      if (get(HEARD + name) != null) {
        unwritten.put(HEARD + name, FORGOTTEN);
      }
    }
  }

  /**
   * By name, the last change of each rule that took effect. It is dated by its request, since a
   * restored log may activate a version that was put long before, and that is no new wish of an
   * operator.
   */
  SortedMap<String, RuleStamp> stamps() {
    SortedMap<String, RuleStamp> stamps = new TreeMap<>();
    BiConsumer<String, byte[]> read =
        (key, row) -> {
          if (key.startsWith(NAMES) && Rows.number(row, 3) > Time.MIN_TIME) {
            RuleStamp stamp =
                RuleStamp.newBuilder()
                    .setName(key.substring(NAMES.length()))
                    .setRequestedMs(Rows.number(row, 3))
                    .setChangedMs(Rows.number(row, 2))
                    .build();
            stamps.put(stamp.getName(), stamp);
          }
        };
    scan(NAMES, read);
    unwritten.forEach(read);
    return stamps;
  }

  /** Notes a change that another log has made. */
  void adopt(RuleStamp stamp) {
    OfName old = of(stamp.getName());
    unwritten.put(
        NAMES + stamp.getName(),
        Rows.of(old.lastVersion(), stamp.getRequestedMs(), stamp.getChangedMs(), old.reachMs()));
  }

  /** See {@link RuleSet#readableSince}. */
  long readableSince(long catalogVersion) {
    byte[] row = get(catalogRow(catalogVersion));
    return row != null ? Rows.number(row, 1) : catalogVersion == 0 ? 0 : Long.MAX_VALUE;
  }

  void putReadableSince(long catalogVersion, long since) {
    unwritten.put(catalogRow(catalogVersion), Rows.of(since));
  }

  /** Moves the changes into a batch, which must be written before the next command. */
  void flush(Batch batch) {
    unwritten.forEach(
        (key, row) -> {
          if (row.length == 0) {
            batch.delete(STATE, Rows.of(key));
          } else {
            batch.put(STATE, Rows.of(key), row);
          }
        });
    unwritten.clear();
  }

  byte @Nullable [] get(String key) {
    byte[] row = unwritten.get(key);
    return row == null ? store.get(STATE, Rows.of(key)) : row.length == 0 ? null : row;
  }

  static Rule decode(byte[] row) {
    ByteReader in = new ByteReader(row);
    List<String> streams = new ArrayList<>(List.of(in.readString()));
    String text = in.readString();
    while (in.hasMore()) {
      streams.add(in.readString());
    }
    return StoredRules.parse(text, streams);
  }

  private static String versionRow(String name, int version) {
    return VERSIONS + version + "/" + name;
  }

  private static String severityRow(String name, int version) {
    return SEVERITIES + version + "/" + name;
  }

  private static String catalogRow(long version) {
    return "catalog version/" + version;
  }
}
