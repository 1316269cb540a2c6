package dev.insitu.alertlog.sent;

import static dev.insitu.protocol.codec.WireException.require;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.coding.RangeDecoder;
import dev.insitu.protocol.codec.coding.RangeEncoder;
import dev.insitu.protocol.codec.link.EntryModel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.proto.BlockRange;
import dev.insitu.protocol.proto.SentAnswer;
import dev.insitu.protocol.proto.SentQuestion;
import dev.insitu.protocol.proto.SentShelf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries {@link UnfetchedEvents} from one replica's store to another's, a page at a time. Any
 * thread may make a page or hand one in, and the log's thread writes it.
 */
public final class SentPages {
  private static final int FORMAT = FeatureLevel.V15.linkFormat();

  /** One block's events of one shelf. */
  private record Piece(SentLog.Shelf shelf, long position, Block block) {}

  /**
   * @param filled the blocks that are whole with this page, from that instant on
   */
  private record Page(
      long loads, String site, List<Piece> pieces, List<BlockRange> filled, long fromMs) {}

  private final SentLog log;
  private final KeyValueStore store;
  private final Queue<Page> arrived = new ConcurrentLinkedQueue<>();
  private final AtomicLong loads = new AtomicLong();

  SentPages(SentLog log, KeyValueStore store) {
    this.log = log;
    this.store = store;
  }

  /** It changes when the store is replaced, which undoes the pages that were written so far. */
  public long loads() {
    return loads.get();
  }

  /** How many pages wait for the log's next entry, after which they are written. */
  public int unwritten() {
    return arrived.size();
  }

  /** Whether a page of this site is among them. */
  public boolean hasUnwritten(String site) {
    return arrived.stream().anyMatch(page -> page.site().equals(site));
  }

  /** The first question for a site's events from an instant on. It may be for no blocks. */
  public SentQuestion question(String site, long fromMs) {
    return SentQuestion.newBuilder()
        .setSite(site)
        .setFromMs(fromMs)
        .addAllRanges(log.unfetched.rangesOf(site, fromMs))
        .build();
  }

  /** A page has rows of about so many bytes. */
  public SentAnswer answer(SentQuestion question, int mostBytes) {
    long loadsBefore = loads();
    BlockRange ahead =
        BlockRange.newBuilder().setFirst(log.position() + 1).setLast(Long.MAX_VALUE).build();
    List<BlockRange> ranges =
        BlockRanges.without(
            BlockRanges.without(question.getRangesList(), List.of(ahead)),
            log.unfetched.rangesOf(question.getSite(), question.getFromMs()));
    SentAnswer.Builder answer = SentAnswer.newBuilder().setId(question.getId());
    if (ranges.isEmpty()) {
      return answer.build();
    }
    Reading reading = new Reading(ranges, mostBytes);
    reading.read(question.getSite(), question.getFrom().toByteArray(), question.getFromMs());
    if (!log.unfetched.isUnknown() && loads() == loadsBefore) {
      answer.addAllRanges(ranges).setNext(ByteString.copyFrom(reading.next));
      write(reading.pieces, answer);
    }
    return answer.build();
  }

  /** The pieces of one page, which ends only between two blocks. */
  private final class Reading {
    final List<Piece> pieces = new ArrayList<>();
    private final List<BlockRange> ranges;
    private int room;
    byte[] next = {};

    Reading(List<BlockRange> ranges, int mostBytes) {
      this.ranges = ranges;
      this.room = mostBytes;
    }

    void read(String site, byte[] from, long fromMs) {
      long lastMs = ranges.stream().mapToLong(BlockRange::getLastMs).max().orElseThrow();
      for (Period period : log.periodsInRowOrder()) {
        SentLog.Shelf shelf = new SentLog.Shelf(period, site);
        byte[] first = SentLog.rowOf(shelf, ranges.get(0).getFirst());
        byte[] until = SentLog.rowOf(shelf, ranges.get(ranges.size() - 1).getLast() + 1);
        if (next.length == 0
            && period.lastMs() >= fromMs
            && period.firstMs() <= lastMs
            && Arrays.compareUnsigned(from, until) < 0) {
          store.scan(
              KeyValueStore.Table.MARKS,
              Arrays.compareUnsigned(from, first) > 0 ? from : first,
              until,
              (key, value) -> take(shelf, key, key.length == first.length, value));
        }
      }
    }

    private boolean take(SentLog.Shelf shelf, byte[] key, boolean beginsPiece, byte[] value) {
      if (beginsPiece && room <= 0) {
        next = key;
        return false;
      }
      room -= value.length;
      long position = SentLog.positionOf(key, beginsPiece);
      Block row = BlockRanges.contain(ranges, position) ? SentLog.decode(value) : Block.EMPTY;
      if (row.isAbridgeable()) {
        if (beginsPiece || pieces.isEmpty()) {
          pieces.add(new Piece(shelf, position, Block.abridgeable(row.beat(), new ArrayList<>())));
        }
        pieces.get(pieces.size() - 1).block().events().addAll(row.events());
      }
      return true;
    }
  }

  private static void write(List<Piece> pieces, SentAnswer.Builder answer) {
    List<SentEvent> events = new ArrayList<>();
    Piece before = null;
    for (Piece piece : pieces) {
      if (before == null || !before.shelf().equals(piece.shelf())) {
        Period period = piece.shelf().period();
        answer.addShelvesBuilder().setPeriodBits(period.bits()).setPeriod(period.number());
      }
      answer
          .getShelvesBuilder(answer.getShelvesCount() - 1)
          .addPositions(piece.position() - (before == null ? 0 : before.position()))
          .addBeats(piece.block().beat() - (before == null ? 0 : before.block().beat()))
          .addEvents(piece.block().events().size());
      events.addAll(piece.block().events());
      before = piece;
    }
    RangeEncoder coder = new RangeEncoder(FORMAT);
    coder.begin();
    new EntryModel(coder).code(CommandCodec.encode(List.of(Block.abridgeable(0, events))));
    answer.setEvents(ByteString.copyFrom(coder.finish()));
  }

  /**
   * Takes a site's pages in order. Each must answer a question with the ranges of the one before.
   *
   * @param firstLoads as {@link #loads} was before the first of them was asked for
   * @throws dev.insitu.protocol.codec.WireException if the page is garbled
   */
  public void take(SentQuestion question, SentAnswer answer, long firstLoads) {
    String site = question.getSite();
    List<SentEvent> events = eventsOf(answer);
    List<Piece> pieces = new ArrayList<>();
    long position = 0;
    long beat = 0;
    int from = 0;
    for (SentShelf listed : answer.getShelvesList()) {
      SentLog.Shelf shelf =
          new SentLog.Shelf(new Period(listed.getPeriodBits(), listed.getPeriod()), site);
      int count = listed.getEventsCount();
      require(
          count == listed.getPositionsCount()
              && count == listed.getBeatsCount()
              && Period.isOfShortWindows(listed.getPeriodBits()),
          "a shelf is garbled");
      for (int i = 0; i < count; i++) {
        int size = listed.getEvents(i);
        require(size > 0 && size <= events.size() - from, "a page has too few events");
        position += listed.getPositions(i);
        beat += listed.getBeats(i);
        pieces.add(
            new Piece(shelf, position, Block.abridgeable(beat, events.subList(from, from + size))));
        from += size;
      }
    }
    List<BlockRange> filled = answer.getNext().isEmpty() ? answer.getRangesList() : List.of();
    arrived.add(new Page(firstLoads, site, pieces, filled, question.getFromMs()));
  }

  private static List<SentEvent> eventsOf(SentAnswer answer) {
    RangeDecoder coder = new RangeDecoder(FORMAT);
    coder.begin(answer.getEvents().toByteArray());
    List<Command> commands = CommandCodec.decode(new EntryModel(coder).code(new byte[0]));
    coder.finish();
    require(commands.size() == 1 && commands.get(0) instanceof Block, "a page is no block");
    return ((Block) commands.get(0)).events();
  }

  void onLoaded() {
    loads.incrementAndGet();
  }

  /** Readers can find a page's rows before they are told that nothing is missing. */
  void writeArrived() {
    for (Page page; (page = arrived.peek()) != null; arrived.remove()) {
      if (page.loads() == loads()) {
        List<BlockRange> missing = log.unfetched.rangesOf(page.site());
        Batch rows = new Batch();
        page.pieces().stream()
            .filter(piece -> BlockRanges.contain(missing, piece.position()))
            .forEach(piece -> log.putRows(rows, piece.shelf(), piece.position(), piece.block()));
        store.write(rows);
        log.indexWritten();
        Batch ranges = new Batch();
        log.unfetched.remove(ranges, page.site(), page.filled(), page.fromMs());
        store.write(ranges);
      }
    }
  }
}
