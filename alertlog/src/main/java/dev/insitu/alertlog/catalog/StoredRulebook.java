package dev.insitu.alertlog.catalog;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Message;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The row from which a founded {@link Rulebook} starts, so that a start replays no earlier change.
 *
 * @param nextMembers for each lane of the catalog, the id of its next member
 */
record StoredRulebook(
    Message.Catalog catalog,
    List<NamedRule> rules,
    List<Integer> nextMembers,
    int nextLane,
    Plan plan,
    long foundedMs,
    long recoveredThroughMs,
    OptionalLong lossFoundMs) {
  private static final byte[] ROW = Rows.of("rulebook");
  private static final int NO_VERSION = 0;

  /** The history has the texts of the versions. */
  static Optional<StoredRulebook> read(KeyValueStore store, RuleHistory history) {
    return Optional.ofNullable(store.get(STATE, ROW))
        .map(ByteReader::new)
        .map(
            in ->
                new StoredRulebook(
                    Plain.readCatalog(in),
                    in.readList(() -> readRule(in, history)),
                    in.readList(in::readVarInt),
                    in.readVarInt(),
                    Plan.valueOf(in.readString()),
                    in.readSignedLong(),
                    in.readSignedLong(),
                    in.readBoolean()
                        ? OptionalLong.of(in.readSignedLong())
                        : OptionalLong.empty()));
  }

  void write(Batch batch) {
    ByteWriter out = new ByteWriter();
    Plain.writeCatalog(out, catalog);
    out.writeList(rules, rule -> writeRule(out, rule));
    out.writeList(nextMembers, id -> out.writeVarLong(id));
    out.writeVarLong(nextLane);
    out.writeString(plan.name());
    out.writeSignedLong(foundedMs);
    out.writeSignedLong(recoveredThroughMs);
    out.writeBoolean(lossFoundMs.isPresent());
    lossFoundMs.ifPresent(out::writeSignedLong);
    batch.put(STATE, ROW, out.toByteArray());
  }

  private static NamedRule readRule(ByteReader in, RuleHistory history) {
    String name = in.readString();
    return new NamedRule(
        name,
        readVersion(in, name, history),
        readVersion(in, name, history),
        readVersion(in, name, history),
        in.readBoolean() ? in.readString() : null);
  }

  private static void writeRule(ByteWriter out, NamedRule rule) {
    out.writeString(rule.name());
    writeVersion(out, rule.replaced());
    writeVersion(out, rule.current());
    writeVersion(out, rule.candidate());
    out.writeBoolean(rule.refusal() != null);
    if (rule.refusal() != null) {
      out.writeString(rule.refusal());
    }
  }

  private static @Nullable RuleVersion readVersion(
      ByteReader in, String name, RuleHistory history) {
    int version = in.readVarInt();
    return version == NO_VERSION
        ? null
        : new RuleVersion(history.rule(name, version).orElseThrow(), version, in.readSignedLong());
  }

  private static void writeVersion(ByteWriter out, @Nullable RuleVersion version) {
    out.writeVarLong(version == null ? NO_VERSION : version.version());
    if (version != null) {
      out.writeSignedLong(version.fromMs());
    }
  }
}
