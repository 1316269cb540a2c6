package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Codes the events of blocks as link format 17 does. */
final class Format17EventModel {
  /** Columns past this many share the last one's odds. */
  private static final int MAX_COLUMNS = 32;

  private static final int VALUE_BYTES = 32;

  // The numbers that seldom change.
  private static final int WIDTH = 0;
  private static final int COPIES = 1;

  private enum Field {
    TIME_AT_NEW_SITE,
    TIME_AT_SAME_SITE
  }

  private enum Flag {
    SAME_STREAM,
    SAME_SITE
  }

  private final Coder coder;

  private final NumberModel numbers;
  private final FlagModel flags;

  /** By column, and by whether the two before it are known. */
  private final FlagModel isKnown;

  private final SteadyModel steady;
  private final TextModel streams;
  private final TextModel sites;
  private final List<ColumnModel> columns = new ArrayList<>();
  private SentEvent before = BlockModel.BLANK_EVENT;

  Format17EventModel(Coder coder) {
    this.coder = coder;

    this.numbers = new NumberModel(coder, Field.values().length);
    this.flags = new FlagModel(coder, Flag.values().length);
    this.isKnown = new FlagModel(coder, 4 * MAX_COLUMNS);
    this.steady = new SteadyModel(coder, COPIES + 1);
    this.streams = new TextModel(coder, 1);
    this.sites = new TextModel(coder, 1);
  }

  SentEvent code(long latestMs, SentEvent given) {
    String stream =
        flag(Flag.SAME_STREAM, given.stream().equals(before.stream()))
            ? before.stream()
            : streams.code(0, given.stream());
    Event last = before.event();
    boolean sameSite = flag(Flag.SAME_SITE, given.event().site().equals(last.site()));
    String site = sameSite ? last.site() : sites.code(0, given.event().site());
    long timeMs =
        sameSite
            ? numbers.near(Field.TIME_AT_SAME_SITE.ordinal(), last.time(), given.event().time())
            : numbers.near(Field.TIME_AT_NEW_SITE.ordinal(), latestMs, given.event().time());
    BitSet known = new BitSet();
    List<Value> values = values(given, known);
    before =
        new SentEvent(
            stream,
            new Event(timeMs, site, values),
            new Projection(known),
            Statement.Push.NO_SEQ,
            (int) steady.code(COPIES, given.copies()));
    return before;
  }

  private List<Value> values(SentEvent given, BitSet known) {
    List<Value> all = given.event().values();
    int width = coder.allocate(steady.code(WIDTH, all.size()), VALUE_BYTES);
    List<Value> values = new ArrayList<>(width);
    for (int i = 0, lastTwo = 0; i < width; i++) {
      int column = Math.min(i, MAX_COLUMNS - 1);
      if (column == columns.size()) {
        columns.add(new ColumnModel(coder));
      }
      boolean has = isKnown.code(4 * column + lastTwo, given.columns().columns().get(i));
      known.set(i, has);
      lastTwo = (2 * lastTwo + (has ? 1 : 0)) % 4;
      Value value = i < all.size() ? all.get(i) : Value.ABSENT;
      values.add(has ? columns.get(column).code(value) : Value.ABSENT);
    }
    return values;
  }

  private boolean flag(Flag flag, boolean given) {
    return flags.code(flag.ordinal(), given);
  }
}
