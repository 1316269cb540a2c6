package dev.insitu.server.site;

import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Seen;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.rules.KeyedHash;
import dev.insitu.server.runtime.NodeRuntime;
import dev.insitu.site.Site;
import dev.insitu.site.log.SavedBatch;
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
  Optional<Seen> seenOf(SavedBatch batch) {
    return seal(batch.firstSeq(), batch.savedAtMs() << SavedBatch.DIGEST_BITS | batch.digest());
  }

  /** On the core thread. It may be so only because this member is behind. */
  boolean lacks(Seen seen) {
    return site.lacks(batchOf(seen))
        && seal(seen.position(), seen.content()).equals(Optional.of(seen));
  }

  /** Completes if the site turns out to hold the batch. If not, the site stops saving. */
  CompletableFuture<?> confirm(Seen seen) {
    return runtime.askUpToDate(
        () -> {
          if (!lacks(seen)) {
            return true;
          }
          site.entryOnLostBatch(batchOf(seen).savedAtMs())
              .ifPresent(
                  entry -> {
                    LOG.error("A sender holds the receipt of a batch that this site's disks lack");
                    // If another move comes first, the sender's next try proposes it again.
                    var unused = runtime.log().append(entry);
                  });
          throw Problem.unavailable("this site's disks lack the batch that Last-Seen names");
        });
  }

  private static SavedBatch batchOf(Seen seen) {
    int digest = Math.floorMod(seen.content(), 1 << SavedBatch.DIGEST_BITS);
    return new SavedBatch(seen.position(), seen.content() >>> SavedBatch.DIGEST_BITS, digest);
  }

  private Optional<Seen> seal(long firstSeq, long content) {
    if (secret.equals(ShardSecret.NONE)) {
      return Optional.empty();
    }
    // Keys are hashed with the halves in the other order, so a seal tells nothing of a shard.
    String receipt = "receipt " + runtime.config().group().name() + " " + firstSeq + " " + content;
    return Optional.of(
        new Seen(firstSeq, content, KeyedHash.of(receipt, secret.high(), secret.low())));
  }
}
