package dev.insitu.protocol.message;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.protocol.proto.PreviewedLimit;
import dev.insitu.protocol.proto.ReportPreview;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.util.Arrays;
import java.util.List;

/**
 * Goes ahead of some of a site's reports, and <em>mentions</em> the {@link Slots} of the keys of
 * which they say more than limits. For any other key they only close beats and lower ceilings, so
 * its verdicts need not wait for them.
 */
public final class Preview {
  /**
   * Until it has caught up, a site's previews take at most this much. That is a second of a 1
   * Mbit/s line, so they can't keep a line full.
   */
  public static final int MOST_BYTES = 128 << 10;

  /** About what a slot takes, if there are many. */
  public static final int SLOT_BYTES = 2;

  /** What a preview counts for without its contents, which bounds their number too. */
  public static final int EMPTY_BYTES = 128;

  public final long first;
  public final long next;
  public final long closedBeat;
  public final long catalog;
  private final int[] slots;

  /** The fields are those of {@link ReportPreview}. */
  public Preview(long first, long next, long closedBeat, long catalog, IntCollection slots) {
    this(first, next, closedBeat, catalog, slots.toIntArray());
  }

  private Preview(long first, long next, long closedBeat, long catalog, int[] slots) {
    this.first = first;
    this.next = next;
    this.closedBeat = closedBeat;
    this.catalog = catalog;
    this.slots = slots;
    Arrays.sort(slots);
  }

  public static Preview of(ReportPreview sent) {
    int[] slots = new int[sent.getSlotGapsCount()];
    for (int i = 0; i < slots.length; i++) {
      slots[i] = sent.getSlotGaps(i) + (i == 0 ? 0 : slots[i - 1]);
    }
    return new Preview(
        sent.getFirst(), sent.getNext(), sent.getClosedBeat(), sent.getCatalog(), slots);
  }

  /** One that no site can have made is left out, which loosens a ceiling and so does no harm. */
  public static List<Statement.Limit> limitsOf(ReportPreview sent) {
    return sent.getLimitsList().stream()
        .filter(it -> it.getRule() >= 0)
        .filter(it -> it.getLevel() >= WeightLevel.NONE && it.getLevel() <= WeightLevel.UNLIMITED)
        .map(
            it ->
                new Statement.Limit(
                    it.getLane(),
                    it.getKey(),
                    it.getRule(),
                    it.getFromMs(),
                    it.getUntilMs(),
                    it.getLevel()))
        .toList();
  }

  /** It takes along those of the reports' limits whose keys it does not mention. */
  public Message.Envelope toMessage(List<Statement.Limit> limits) {
    ReportPreview.Builder sent =
        ReportPreview.newBuilder()
            .setFirst(first)
            .setNext(next)
            .setClosedBeat(closedBeat)
            .setCatalog(catalog);
    for (int i = 0; i < slots.length; i++) {
      sent.addSlotGaps(slots[i] - (i == 0 ? 0 : slots[i - 1]));
    }
    for (Statement.Limit limit : limits) {
      if (!mentions(Slots.of(limit.key()))) {
        sent.addLimits(
            PreviewedLimit.newBuilder()
                .setLane(limit.lane())
                .setKey(limit.key())
                .setRule(limit.rule())
                .setFromMs(limit.fromMs())
                .setUntilMs(limit.untilMs())
                .setLevel(limit.level()));
      }
    }
    return new Message.Envelope(MessageBody.newBuilder().setReportPreview(sent).build());
  }

  /** What it counts for against {@link #MOST_BYTES}, but for its limits. */
  public int bytes() {
    return EMPTY_BYTES + SLOT_BYTES * slots.length;
  }

  public boolean mentions(int slot) {
    return Arrays.binarySearch(slots, slot) >= 0;
  }
}
