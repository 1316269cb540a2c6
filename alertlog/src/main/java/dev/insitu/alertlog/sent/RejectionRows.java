package dev.insitu.alertlog.sent;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RejectedEvents;
import dev.insitu.protocol.proto.RejectingSite;
import dev.insitu.protocol.proto.Rejections;
import dev.insitu.rules.KeyedHash;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * The sites' word on which rules reject the events that came without the values to show that. Such
 * an event holds none of those rules' windows while its site is unheard. A word that is lost only
 * lets it hold them, so nothing repeats one or waits for it. Any thread may read.
 */
public final class RejectionRows implements StateHandler {
  private static final byte[] PREFIX = Rows.of("rejected events/");

  private final KeyValueStore store;
  private final StateMap<RejectingSite> sites;
  private final LongSupplier longestWindowMs;

  public RejectionRows(KeyValueStore store, StateMaps maps, LongSupplier longestWindowMs) {
    this.store = store;
    this.longestWindowMs = longestWindowMs;
    sites = maps.ofRows("rejecting sites", RejectingSite.parser());
  }

  @Override
  public void register(CommandRouter router) {
    router.on(CommandBody.KindCase.REJECTIONS, (batch, body) -> add(batch, body.getRejections()));
  }

  private void add(Batch batch, Rejections word) {
    String site = word.getSite();
    for (RejectedEvents group : word.getGroupsList()) {
      byte[] value = group.toByteArray();
      byte[] shelf = shelfOf(group.getKeptLong(), group.getGrainMs(), site);
      batch.put(STATE, Rows.of(shelf, Arrays.hashCode(value)), value);
      RejectingSite known = sites.get(site);
      if (known == null || known.getLastGrainMs() < group.getGrainMs()) {
        RejectingSite.Builder later = RejectingSite.newBuilder().setSite(site);
        sites.put(batch, site, later.setLastGrainMs(group.getGrainMs()).build());
      }
    }
  }

  /** Whether the site has said so of each event of the run. */
  public boolean rejects(Relevance rule, boolean keptLong, SentEvent run) {
    String site = run.event().site();
    if (!run.hasSeq() || sites.get(site) == null) {
      return false;
    }
    byte[] shelf = shelfOf(keptLong, Time.floor(run.event().time()), site);
    BitSet named = new BitSet();
    store.scan(
        STATE,
        shelf,
        Rows.of(shelf, Long.MAX_VALUE),
        (key, value) -> {
          RejectedEvents group = parse(value);
          long copy = -run.seq();
          if (group.getRulesList().contains(rule.digest())) {
            for (long step : group.getSeqStepsList()) {
              copy += step;
              if (copy >= 0 && copy < run.copies()) {
                named.set((int) copy);
              }
            }
          }
          return named.cardinality() < run.copies();
        });
    return named.cardinality() == run.copies();
  }

  @Override
  public void expire(Batch batch, long horizonMs) {
    if (sites.values().isEmpty()) {
      return;
    }
    long shortFromMs = Time.floor(horizonMs - Time.SURE_WINDOW_MS);
    long longFromMs = Math.min(shortFromMs, Time.floor(horizonMs - longestWindowMs.getAsLong()));
    batch.deleteRange(STATE, Rows.of(PREFIX, 0), Rows.of(PREFIX, 0, shortFromMs));
    batch.deleteRange(STATE, Rows.of(PREFIX, 1), Rows.of(PREFIX, 1, longFromMs));
    sites.removeIf(batch, site -> site.getLastGrainMs() < longFromMs);
  }

  private static byte[] shelfOf(boolean keptLong, long grainMs, String site) {
    return Rows.of(PREFIX, keptLong ? 1 : 0, grainMs, KeyedHash.shared(site));
  }

  private static RejectedEvents parse(byte[] value) {
    try {
      return RejectedEvents.parseFrom(value);
    } catch (InvalidProtocolBufferException damaged) {
      throw new IllegalStateException("a row of rejected events is damaged", damaged);
    }
  }
}
