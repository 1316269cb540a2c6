package dev.insitu.protocol.codec.coding;

import dev.insitu.protocol.codec.Numeral;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Codes keys, names and other texts: as one seen lately, as a number, by the numbers in it, or
 * letter by letter.
 */
public final class TextModel {
  private static final Numeral BLANK = new Numeral(0, 0);

  private final Coder coder;
  private final int contexts;
  private final boolean hasTemplates;
  private final FlagModel isRecent;
  private final FlagModel isNumeral;
  private final NumberModel ranks;
  private final NumeralModel numerals;
  private final SpellingModel spelling;
  private final RecentTexts recent = new RecentTexts();

  /** The text before, if it is a number and a sorted run is under way. */
  private @Nullable Numeral before;

  /** Null until a text has been spelled out. */
  private @Nullable TemplateModel templates;

  public TextModel(Coder coder, int contexts) {
    this(coder, contexts, true);
  }

  TextModel(Coder coder, int contexts, boolean hasTemplates) {
    this.coder = coder;
    this.contexts = contexts;
    this.hasTemplates = hasTemplates;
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

  /** The run goes on after a text that was coded in another way. */
  public void passOver(String text) {
    before = Numeral.parse(text);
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
      String filled = templates == null ? null : templates.code(context, given);
      return filled != null ? filled : spell(given);
    }
    int density = NumeralModel.densityOf(runLength);
    before = numerals.code(context, before, density, Objects.requireNonNullElse(numeral, BLANK));
    // Only the decoder has no numeral here, and must spell the one that it read.
    return numeral == null ? before.text() : given;
  }

  private String spell(String given) {
    String text = spelling.code(given);
    if (hasTemplates) {
      templates = templates != null ? templates : new TemplateModel(coder, contexts);
      templates.learn(text);
    }
    return text;
  }

  /** In a dense run, the gap from the number before is cheaper than a rank. */
  private long gapTo(@Nullable Numeral numeral) {
    return before == null || numeral == null
        ? Long.MAX_VALUE
        : Math.abs(numeral.number() - before.number());
  }
}
