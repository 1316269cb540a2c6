package dev.insitu.protocol.codec.coding;

import dev.insitu.protocol.codec.Numeral;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Codes keys, names and other texts: as one seen lately, or as a number, or letter by letter. */
public final class TextModel {
  private static final Numeral BLANK = new Numeral(0, 0);

  private final FlagModel isRecent;
  private final FlagModel isNumeral;
  private final NumberModel ranks;
  private final NumeralModel numerals;
  private final SpellingModel spelling;
  private final RecentTexts recent = new RecentTexts();

  /** The text before, if it is a number and a sorted run is under way. */
  private @Nullable Numeral before;

  public TextModel(Coder coder, int contexts) {
    this.isRecent = new FlagModel(coder, contexts);
    this.isNumeral = new FlagModel(coder, 1);
    this.ranks = new NumberModel(coder, 1);
    this.numerals = new NumeralModel(coder, contexts);
    this.spelling = new SpellingModel(coder);
  }

  public String code(int context, String given) {
    beginRun();
    return codeInRun(context, 1, given);
  }

  public void beginRun() {
    before = null;
  }

  /** Codes the next text of a sorted run, whose length is at most about this. */
  public String codeInRun(int context, int runLength, String given) {
    Numeral numeral = Numeral.parse(given);
    if (runLength > RecentTexts.CAPACITY) {
      // Such a run would only flush the recent texts, and searching them is slow.
      return fresh(context, runLength, numeral, given);
    }
    int rank = recent.rankOf(given);
    if (isRecent.code(context, rank != RecentTexts.ABSENT && rank < gapTo(numeral))) {
      String text = recent.use(ranks.code(0, rank));
      before = Numeral.parse(text);
      return text;
    }
    String text = fresh(context, runLength, numeral, given);
    recent.add(text);
    return text;
  }

  private String fresh(int context, int runLength, @Nullable Numeral numeral, String given) {
    if (!isNumeral.code(0, numeral != null)) {
      before = null;
      return spelling.code(given);
    }
    int density = Math.min(NumberModel.width(runLength - 1), NumeralModel.DENSITIES - 1);
    before = numerals.code(context, before, density, Objects.requireNonNullElse(numeral, BLANK));
    // Only the decoder has no numeral here, and must spell the one that it read.
    return numeral == null ? before.text() : given;
  }

  /** In a dense run, the gap from the number before is cheaper than a rank. */
  private long gapTo(@Nullable Numeral numeral) {
    return before == null || numeral == null
        ? Long.MAX_VALUE
        : Math.abs(numeral.number() - before.number());
  }
}
