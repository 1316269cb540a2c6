package dev.insitu.coordinator.alertlog;

import static dev.insitu.coordinator.alertlog.KeyValueStore.Table.STATE;

import dev.insitu.coordinator.alertlog.KeyValueStore.Batch;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.wire.ByteReader;
import dev.insitu.protocol.wire.ByteWriter;
import dev.insitu.protocol.wire.Plain;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The row from which a founded {@link Rulebook} starts, so that a start replays no earlier change.
 *
 * @param nextMembers for each lane of the catalog, the id of its next member
 */
record StoredRulebook(
    Message.Catalog catalog,
    List<InForce> current,
    List<Integer> nextMembers,
    int nextLane,
    Plan plan,
    long foundedMs,
    long recoveredThroughMs,
    OptionalLong lossFoundMs) {
  private static final byte[] ROW = Rows.of("rulebook");

  record InForce(String name, int version, long fromMs) {}

  static Optional<StoredRulebook> read(KeyValueStore store) {
    return Optional.ofNullable(store.get(STATE, ROW))
        .map(ByteReader::new)
        .map(
            in ->
                new StoredRulebook(
                    Plain.readCatalog(in),
                    in.readList(
                        () -> new InForce(in.readString(), in.readVarInt(), in.readSignedLong())),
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
    out.writeList(
        current,
        rule -> {
          out.writeString(rule.name());
          out.writeVarLong(rule.version());
          out.writeSignedLong(rule.fromMs());
        });
    out.writeList(nextMembers, id -> out.writeVarLong(id));
    out.writeVarLong(nextLane);
    out.writeString(plan.name());
    out.writeSignedLong(foundedMs);
    out.writeSignedLong(recoveredThroughMs);
    out.writeBoolean(lossFoundMs.isPresent());
    lossFoundMs.ifPresent(out::writeSignedLong);
    batch.put(STATE, ROW, out.toByteArray());
  }
}
