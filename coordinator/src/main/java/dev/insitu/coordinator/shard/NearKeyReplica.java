package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The near keys of a shard that another location owns, as its changelog has them. */
final class NearKeyReplica {
  final Set<String> keys = new HashSet<>();
  long link = Command.Changes.NO_LINK;
  private final Map<Integer, KeyStateStore> stores = new HashMap<>();
  private final ShardEnvironment environment;

  NearKeyReplica(ShardEnvironment environment) {
    this.environment = environment;
  }

  KeyStateStore storeOf(int lane) {
    return stores.computeIfAbsent(
        lane, unused -> new KeyStateStore(environment.sites(), environment.memory().spillArea()));
  }

  @SuppressWarnings("ByteBufferBackingArray") // It wraps a whole array.
  void apply(Command.Changes block, Map<Integer, Lane> lanes) {
    link = block.link();
    for (ByteReader in = new ByteReader(block.statements().array()); in.hasMore(); ) {
      SiteId site = environment.sites().atSeat(in.readVarInt());
      for (int left = in.readCount(); left > 0; left--) {
        Statement.OfKey statement = (Statement.OfKey) Plain.readStatement(in);
        Lane lane = lanes.get(statement.lane());
        if (site != null && lane != null) {
          keys.add(statement.key());
          KeyState state = storeOf(lane.id()).open(statement.key());
          state.apply(lane, site, statement);
          state.noteNearness(lane, Time.MIN_TIME);
          storeOf(lane.id()).close(state, Time.MIN_TIME);
        }
      }
    }
  }
}
