package dev.insitu.site;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.site.ids.SavedIds;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Entry;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.log.SiteState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Batches on their way into one entry of the log. Taking their repeats out can take a second, so it
 * is done in steps, and the log may go on between those. All members check what was saved since a
 * batch's first step as they apply the entry.
 */
public final class EntryDraft {
  /** A repeat that has left the heap takes about 25 microseconds. */
  private static final int ROWS_A_STEP = 1_024;

  private final List<byte[]> batches;
  private final Supplier<@Nullable SiteState> latest;
  private final @Nullable SiteState state;
  private final List<Entry.Offer> offers = new ArrayList<>();
  private SavedIds.@Nullable Sifter sifter;

  /** That of the first step, so the entry saves nothing if a checkpoint has come since. */
  final long epoch;

  EntryDraft(List<byte[]> batches, Supplier<@Nullable SiteState> latest) {
    this.batches = batches;
    this.latest = latest;
    this.state = latest.get();
    this.epoch = state == null ? -1 : state.epoch();
  }

  /** Does some tens of milliseconds of work, and returns whether any is left. */
  public boolean advance() {
    int rows = state == null ? ROWS_A_STEP : state.limits().items(ROWS_A_STEP);
    while (offers.size() < batches.size() && rows > 0) {
      if (state == null || state != latest.get() || state.epoch() != epoch) {
        offers.add(new Entry.Answered(new Receipt.TryAgain()));
        continue;
      }
      sifter = sifter != null ? sifter : begin(state, batches.get(offers.size()));
      rows -= sifter.sift(rows);
      Optional<Entry.Offer> offer = sifter.offer();
      if (offer.isPresent()) {
        offers.add(offer.get());
        sifter = null;
      }
    }
    return offers.size() < batches.size();
  }

  private static SavedIds.Sifter begin(SiteState state, byte[] batch) {
    return Optional.ofNullable(BatchCodec.Header.read(new ByteReader(batch)).identity())
        .flatMap(state::anyReceiptFor)
        .map(earlier -> SavedIds.Sifter.of(new Entry.Answered(earlier)))
        .orElseGet(() -> state.ids().sift(batch, state.closedMs()));
  }

  /** It does any steps that are left. */
  List<Entry.Offer> offers() {
    for (boolean hasMore = true; hasMore; ) {
      hasMore = advance();
    }
    return offers;
  }
}
