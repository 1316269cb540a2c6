package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.KeyedHash;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Logs the statements on a shard's near keys, one block for each beat, so that a {@link
 * NearKeyReplica} can follow them. A key is near once more than a first claim was said of it, and
 * its first block has all its terms.
 */
final class ChangelogWriter {
  private final int shard;
  private final ShardEnvironment environment;
  private final Collection<LaneState> lanes;
  private final Set<String> near;
  private ByteWriter statements = new ByteWriter();
  private long link;
  private long beat = Long.MIN_VALUE;

  ChangelogWriter(
      int shard, ShardEnvironment environment, Collection<LaneState> lanes, NearKeyReplica start) {
    this.shard = shard;
    this.environment = environment;
    this.lanes = lanes;
    this.near = new HashSet<>(start.keys);
    this.link = start.link;
  }

  /** Takes a site's statements on one key, before they are applied. */
  void take(ShardBatch.Statements from, List<Statement.OfKey> own) {
    Statement.OfKey first = own.get(0);
    boolean isNear = near.contains(first.key());
    if (from.kind() == ShardBatch.Kind.OUT_OF_TURN
        || (!isNear && own.stream().allMatch(ChangelogWriter::isLight))) {
      return;
    }
    if (near.add(first.key())) {
      for (LaneState lane : lanes) {
        for (KeyState.Party party : lane.peek(first.key()).parties()) {
          write(party.site, List.of(new Statement.Restate(lane.id(), first.key(), party.terms())));
        }
      }
    }
    if (from.kind() == ShardBatch.Kind.LOADED && !(first instanceof Statement.Resend)) {
      write(from.site(), List.of(Statement.Resend.ofAll(first.lane(), first.key())));
    }
    write(from.site(), own);
  }

  /** Ends a block if all heard sites have closed another beat. */
  void onBatch(ShardBatch.Sites sites, long nowMs) {
    long closedBeat = Long.MAX_VALUE;
    for (SiteId site : environment.sites().all()) {
      SitePosition position = sites.positions().get(site.seat());
      if (position.heard()) {
        boolean hasMissed = Shards.contains(position.recovering(), shard);
        closedBeat = Math.min(closedBeat, hasMissed ? beat : position.closedBeat());
      }
    }
    if (closedBeat > beat && closedBeat < Long.MAX_VALUE) {
      beat = closedBeat;
      long before = link;
      link = KeyedHash.of(link + nowMs) | 1;
      environment
          .proposer()
          .propose(
              new Command.Changes(
                  shard,
                  before,
                  link,
                  beat,
                  !Shards.contains(sites.lackingEvents(), shard),
                  sites.unheard().stream().map(SiteId::name).toList(),
                  ByteBuffer.wrap(statements.toByteArray())));
      statements = new ByteWriter();
    }
  }

  private static boolean isLight(Statement.OfKey statement) {
    return statement instanceof Statement.Claim claim && claim.level() <= Lane.STANDARD_CLAIM;
  }

  private void write(SiteId site, List<Statement.OfKey> own) {
    statements.writeVarLong(site.seat());
    statements.writeList(own, statement -> Plain.writeStatement(statements, statement));
  }
}
