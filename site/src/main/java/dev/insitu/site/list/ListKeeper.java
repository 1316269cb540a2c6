package dev.insitu.site.list;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.ListVersions;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ListHoldings;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.MessageBody;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of the lists. It logs the gateway's updates, tells the gateway how far the log
 * has got, and copies each list into the log again, so that the log can be trimmed. It is thrown
 * away when the member stops leading.
 */
public final class ListKeeper {
  /**
   * A list that takes less is copied once for each checkpoint, and so hardly holds the log back.
   */
  private static final long SMALL_BYTES = 256 << 10;

  private static final long SMALL_COPY_EVERY_MS = 600_000;

  /** With more layers or edits than this, lookups slow down, so a copy is due at once. */
  private static final int MOST_LAYERS = 8;

  private static final int MOST_EDITS = 20_000;

  /** A long list is copied once its edits are this share of it, so that copies add up to little. */
  private static final int ENTRIES_AN_EDIT = 2;

  /**
   * A copy drops the transfer that is under way, so it waits until that has stood still for so
   * long.
   */
  private static final long STALLED_MS = 60_000;

  // A copy takes about a tenth of the site's thread.
  private static final int COPY_PIECE_BYTES = 32 << 10;
  private static final long COPY_PIECE_EVERY_MS = 20;

  // A piece also ends after so many changes, removals included. Those with expiries cost more.
  private static final int COPY_PIECE_CHANGES = 8 << 10;
  private static final int COPY_PIECE_EXPIRIES = 1 << 9;

  private static final long CHECK_EVERY_MS = 5_000;

  /** After a cut, many subscriptions arrive at once. */
  private static final long ANNOUNCE_EVERY_MS = 250;

  private record Copy(HeldList list, ListVersion version, ListRun run, Iterator<Change> changes) {}

  private final SiteLists lists;
  private final Function<ListUpdate, CompletableFuture<?>> log;
  private final Consumer<Message> toGateways;

  private Set<String> announced = Set.of();
  private boolean asked;
  private long announcedMs = Time.MIN_TIME;
  private @Nullable Copy copy;
  private int nextPiece;
  private @Nullable CompletableFuture<?> pieceInFlight;
  private long workedMs = Time.MIN_TIME;

  public ListKeeper(
      SiteLists lists,
      Function<ListUpdate, CompletableFuture<?>> log,
      Consumer<Message> toGateways) {
    this.lists = lists;
    this.log = log;
    this.toGateways = toGateways;
  }

  /** Takes any message from a gateway. */
  public void receive(Message message, long nowMs) {
    MessageBody body =
        message instanceof Message.Envelope envelope
            ? envelope.body()
            : MessageBody.getDefaultInstance();
    if (body.hasListUpdate() && accepts(body.getListUpdate())) {
      // If it fails, the gateway sends it again.
      var unused = log.apply(body.getListUpdate().toBuilder().setAtMs(nowMs).build());
    } else {
      // A gateway whose update is refused has a wrong idea of this site, perhaps from an earlier
      // leader.
      asked |=
          message instanceof Message.Subscribe || body.hasListQuestion() || body.hasListUpdate();
    }
  }

  /**
   * Only a list that the catalog names gets an anchor in checkpoints, and a stale gateway must not
   * take one back in time.
   */
  private boolean accepts(ListUpdate update) {
    return lists.isKnown(update.getList())
        && (update.hasPiece()
            || (update.hasExpiries() && !lists.named(update.getList()).expiries.areAll())
            || (update.hasEdits()
                && (!update.getEdits().getComplete()
                    || ListVersions.isAfter(
                        update.getEdits().getTo(), lists.named(update.getList()).latest().version())
                    || !lists.named(update.getList()).isFilled())));
  }

  /** Call it once the log has applied an update. */
  public void onApplied(ListUpdate update) {
    if (!update.hasCopy()) {
      send(
          ListHoldings.newBuilder()
              .setAcknowledges(true)
              .addLists(lists.named(update.getList()).holding()));
    } else if (copy != null && update.getCopy().getRun().equals(copy.run())) {
      pieceInFlight = null;
    }
  }

  /**
   * @param keptMs for how long the site keeps its events
   */
  public void poll(long nowMs, long keptMs) {
    if (!announced.equals(lists.filled())
        || (asked && Math.abs(nowMs - announcedMs) >= ANNOUNCE_EVERY_MS)) {
      asked = false;
      announcedMs = nowMs;
      announce();
    }
    if (copy == null && Math.abs(nowMs - workedMs) >= CHECK_EVERY_MS) {
      workedMs = nowMs;
      lists.all().stream()
          .filter(list -> isCopyDue(list, nowMs, keptMs))
          .findFirst()
          .ifPresent(list -> beginCopy(list, nowMs));
    } else if (copy != null && pieceInFlight != null) {
      copy = pieceInFlight.isCompletedExceptionally() ? null : copy;
    } else if (copy != null && copy.list().nextPieceOfCopy(copy.run().getId()) != nextPiece) {
      copy = null;
    } else if (copy != null && Math.abs(nowMs - workedMs) >= COPY_PIECE_EVERY_MS) {
      writePiece(copy, nowMs);
    }
  }

  private void announce() {
    announced = lists.filled();
    if (!lists.names().isEmpty()) {
      send(
          ListHoldings.newBuilder()
              .addAllLists(
                  lists.names().stream().map(name -> lists.named(name).holding()).toList()));
    }
  }

  private void send(ListHoldings.Builder holdings) {
    toGateways.accept(
        new Message.Envelope(MessageBody.newBuilder().setListHoldings(holdings).build()));
  }

  /**
   * A large list makes the log up to half as long again. Copying one that has no version yet only
   * drops its stalled transfer.
   */
  private static boolean isCopyDue(HeldList list, long nowMs, long keptMs) {
    HeldList.Anchor anchor = list.anchor();
    if (anchor == null || nowMs - list.receivingMs() < STALLED_MS) {
      return false;
    }
    List<Layer> layers = list.latest().contents().layers();
    long bytes =
        layers.stream().mapToLong(layer -> layer instanceof SortedRun run ? run.bytes() : 0).sum();
    long edits = layers.stream().filter(Edits.class::isInstance).mapToLong(Layer::size).sum();
    return nowMs - anchor.atMs()
            >= (list.isFilled() && bytes < SMALL_BYTES ? SMALL_COPY_EVERY_MS : keptMs / 2)
        || layers.size() > MOST_LAYERS
        || edits > Math.max(MOST_EDITS, list.latest().contents().mostEntries() / ENTRIES_AN_EDIT);
  }

  private void beginCopy(HeldList list, long nowMs) {
    HeldList.Use latest = list.latest();
    ListRun run =
        ListRun.newBuilder().setId(nowMs).setChanges(latest.contents().mostEntries()).build();
    copy = new Copy(list, latest.version(), run, latest.contents().changesAfter(new byte[0]));
    nextPiece = 0;
    writePiece(copy, nowMs);
  }

  private static ByteString nextEntries(Copy copy) {
    ChangeWriter entries = new ChangeWriter();
    for (int left = copy.list().expiries.isEmpty() ? COPY_PIECE_CHANGES : COPY_PIECE_EXPIRIES;
        left > 0 && entries.size() < COPY_PIECE_BYTES && copy.changes().hasNext();
        left--) {
      Change change = copy.changes().next();
      if (change.present()) {
        entries.add(change);
      }
    }
    return entries.toBytes();
  }

  private void writePiece(Copy copy, long nowMs) {
    workedMs = nowMs;
    ListPiece.Builder piece =
        ListPiece.newBuilder()
            .setRun(copy.run())
            .setAfter(copy.version())
            .setNumber(nextPiece++)
            .setChanges(nextEntries(copy))
            .setLast(!copy.changes().hasNext());
    piece
        .putAllExpiries(copy.list().expiries.of(piece.getChanges()))
        .setAllExpiries(copy.list().expiries.areAll())
        .setExpiriesThrough(copy.list().expiries.lackingAfter().orElse(""));
    pieceInFlight =
        log.apply(
            ListUpdate.newBuilder()
                .setList(copy.list().name)
                .setCopy(piece)
                .setAtMs(nowMs)
                .build());
  }
}
