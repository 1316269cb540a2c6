package dev.insitu.server.site;

import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Seen;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.rules.KeyedHash;
import dev.insitu.server.runtime.NodeRuntime;
import dev.insitu.site.Site;
import dev.insitu.site.log.Receipt;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes each sender a witness of its last batch. If the site's disks are rolled back past batches
 * that no coordinator has heard of, only their senders know of them. A receipt is sealed with the
 * deployment's secret, so a sender can't stop its site by making one up.
 */
final class SenderWitnesses {
  private static final Logger LOG = LoggerFactory.getLogger(SenderWitnesses.class);

  private final NodeRuntime runtime;
  private final Site site;
  private final ShardSecret secret;

  SenderWitnesses(NodeRuntime runtime, Site site) {
    this.runtime = runtime;
    this.site = site;
    this.secret = runtime.config().shardSecret();
  }

  /** There is none in a deployment without a secret. Any thread may ask. */
  Optional<Seen> seenOf(Receipt.Saved saved) {
    return seal(saved.firstSeq(), saved.savedAtMs());
  }

  /** On the core thread. It may be so only because this member is behind. */
  boolean lacks(Seen seen) {
    return site.lacksBatch(seen.position(), seen.content())
        && seal(seen.position(), seen.content()).equals(Optional.of(seen));
  }

  /** Completes if the site turns out to hold the batch. If not, the site stops saving. */
  CompletableFuture<?> confirm(Seen seen) {
    return runtime.askUpToDate(
        () -> {
          if (!lacks(seen)) {
            return true;
          }
          site.entryOnLostBatch(seen.content())
              .ifPresent(
                  entry -> {
                    LOG.error("A sender holds the receipt of a batch that this site's disks lack");
                    // If another move comes first, the sender's next try proposes it again.
                    var unused = runtime.log().append(entry);
                  });
          throw Problem.unavailable("this site's disks lack the batch that Last-Seen names");
        });
  }

  private Optional<Seen> seal(long firstSeq, long savedAtMs) {
    if (secret.equals(ShardSecret.NONE)) {
      return Optional.empty();
    }
    // Keys are hashed with the halves in the other order, so a seal tells nothing of a shard.
    String receipt =
        "receipt " + runtime.config().group().name() + " " + firstSeq + " " + savedAtMs;
    return Optional.of(
        new Seen(firstSeq, savedAtMs, KeyedHash.of(receipt, secret.high(), secret.low())));
  }
}
