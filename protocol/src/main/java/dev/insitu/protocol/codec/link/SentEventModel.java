package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.Numeral;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.BitSet;
import java.util.List;

/**
 * Codes the events of blocks. They come site by site, and each site's key by key, in about the
 * order of time.
 */
final class SentEventModel {
  /** An event that is so much older than the present was pulled, or is late. */
  static final int OLD_MS = 2_000;

  private enum Field {
    NEW_SITE,
    SAME_SITE,
    OLD,
    OLD_AGAIN,
    SAME_KEY
  }

  private enum Flag {
    SAME_STREAM,
    SAME_KEY,
    SAME_SITE,
    IS_OLD,
    IS_OLD_AT_NEW_SITE
  }

  // The numbers that seldom change.
  private static final int KEY_COLUMN = 0;
  private static final int COPIES = 1;

  // The kinds of row.
  private static final int FRESH = 0;
  private static final int OLD = 1;
  private static final int OF_SAME_KEY = 2;

  private final NumberModel times;
  private final FlagModel flags;
  private final SteadyModel steady;
  private final TextModel streams;
  private final TextModel keys;
  private final KeyTrails trails;
  private final RowModel rows;
  private final SeqModel seqs;
  private SentEvent before = BlockModel.BLANK_EVENT;
  private KeyTrails.Trail trail = new KeyTrails.Trail();
  private int kind = FRESH;

  /** The time of the first event of the last key. */
  private long firstMs;

  private boolean wasFresh;

  // The last key in both forms, which spares a run of its events the conversions.
  private Value keyText = new Value.Text("0");
  private long keyCode = Numeral.codeOf("0");

  SentEventModel(Coder coder) {
    this.times = new NumberModel(coder, Field.values().length);
    this.flags = new FlagModel(coder, 2 * RowModel.KINDS * Flag.values().length);
    this.steady = new SteadyModel(coder, COPIES + 1);
    this.streams = new TextModel(coder, 1);
    this.keys = new TextModel(coder, 1);
    this.trails = new KeyTrails(coder);
    this.rows = new RowModel(coder);
    this.seqs = new SeqModel(coder);
  }

  /** The block's events are from about this instant, or older. */
  SentEvent code(long nowMs, SentEvent given) {
    String stream =
        flag(Flag.SAME_STREAM, given.stream().equals(before.stream()))
            ? before.stream()
            : streams.code(0, given.stream());
    List<Value> givenValues = given.event().values();
    boolean hasLastKey = !givenValues.isEmpty() && givenValues.get(0).equals(keyText);
    int givenColumn = hasLastKey ? 0 : keyColumnOf(given);
    String givenKey = givenColumn < 0 ? "" : ((Value.Text) givenValues.get(givenColumn)).text();
    long givenCode = hasLastKey ? keyCode : Numeral.codeOf(givenKey);
    long keyColumn = steady.code(KEY_COLUMN, givenColumn);
    String site = before.event().site();
    boolean atSameSite = given.event().site().equals(site);
    boolean mayFollow = keyColumn >= 0 && trail.key != Numeral.NO_CODE;
    long timeMs;
    if (mayFollow && flag(Flag.SAME_KEY, atSameSite && givenCode == trail.key)) {
      kind = OF_SAME_KEY;
      timeMs = times.near(Field.SAME_KEY.ordinal(), before.event().time(), given.event().time());
    } else {
      atSameSite = flag(Flag.SAME_SITE, atSameSite);
      site = atSameSite ? site : trails.codeSite(given.event().site());
      timeMs = firstTime(atSameSite, nowMs, given.event().time());
      trail = keyColumn < 0 ? new KeyTrails.Trail() : key(givenKey, givenCode);
    }

    BitSet known = new BitSet();
    List<Value> values = rows.code(kind, (int) keyColumn, trail, given, known);
    if (keyColumn >= 0) {
      require(keyColumn < values.size(), "a key's column is out of range");
      known.set((int) keyColumn);
      keyText = trail.key == keyCode ? keyText : RowModel.textOf(trail.key);
      keyCode = trail.key;
      values.set((int) keyColumn, keyText);
      trails.remember(trail, nowMs, givenColumn >= 0);
    }
    before =
        new SentEvent(
            stream,
            new Event(timeMs, site, values),
            new Projection(known),
            seqs.code(site, timeMs, given.seq()),
            (int) steady.code(COPIES, given.copies()));
    wasFresh = nowMs - timeMs <= OLD_MS;
    return before;
  }

  private long firstTime(boolean atSameSite, long nowMs, long givenMs) {
    boolean isOld =
        flag(atSameSite ? Flag.IS_OLD : Flag.IS_OLD_AT_NEW_SITE, nowMs - givenMs > OLD_MS);
    kind = isOld ? OLD : FRESH;
    if (atSameSite && isOld == (nowMs - firstMs > OLD_MS)) {
      firstMs = times.near((isOld ? Field.OLD_AGAIN : Field.SAME_SITE).ordinal(), firstMs, givenMs);
    } else {
      firstMs = times.near((isOld ? Field.OLD : Field.NEW_SITE).ordinal(), nowMs, givenMs);
    }
    return firstMs;
  }

  private KeyTrails.Trail key(String given, long givenCode) {
    KeyTrails.Trail found = trails.codeKey(kind == OLD, givenCode);
    if (found == null) {
      found = new KeyTrails.Trail();
      found.key = Numeral.codeOf(keys.code(0, given));
    }
    return found;
  }

  /**
   * A block does not say which lane an event was sent for, so its first text of digits stands for
   * its key.
   */
  private static int keyColumnOf(SentEvent sent) {
    List<Value> values = sent.event().values();
    for (int column = 0; column < values.size(); column++) {
      if (values.get(column) instanceof Value.Text text
          && Numeral.codeOf(text.text()) != Numeral.NO_CODE) {
        return column;
      }
    }
    return -1;
  }

  private boolean flag(Flag flag, boolean given) {
    return flags.code(2 * (flag.ordinal() * RowModel.KINDS + kind) + (wasFresh ? 1 : 0), given);
  }
}
