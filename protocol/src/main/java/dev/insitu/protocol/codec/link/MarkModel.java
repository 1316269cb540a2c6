package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.protocol.message.SentCommands.Sent;
import java.util.List;

/** Codes marks. Those of one key follow each other, and often differ only in their relevance. */
final class MarkModel {
  static final Sent BLANK = new Sent(0, List.of());

  private static final Mark BLANK_MARK = new Mark(new Relevance(0, 0), "", "", 0, 0);

  private enum Field {
    BEAT,
    MARKS,
    LAST_OF_NEW_KEY,
    LAST_OF_NEW_SITE,
    LAST_OF_SAME_SITE,
    NEW_LENGTH,
    LENGTH_OF_SAME_LAST
  }

  // What a flag says, and which of its odds apply.
  private static final int SAME_KEY = 0;
  private static final int SAME_KEY_AGAIN = 1;
  private static final int SAME_SITE = 2;

  private final NumberModel numbers;
  private final FlagModel flags;
  private final TextModel keys;
  private final TextModel sites;
  private final TextModel relevances;
  private long beat;
  private Mark before = BLANK_MARK;
  private boolean wasSameKey;

  /** About the present, to go by the marks so far. */
  private long latestMs;

  MarkModel(Coder coder, TextModel keys) {
    this.numbers = new NumberModel(coder, Field.values().length);
    this.flags = new FlagModel(coder, SAME_SITE + 1);
    this.keys = keys;
    this.sites = new TextModel(coder, 1);
    this.relevances = new TextModel(coder, 1);
  }

  Sent code(Sent given) {
    beat = numbers.near(Field.BEAT.ordinal(), beat, given.beat());
    List<Mark> marks = numbers.list(Field.MARKS.ordinal(), given.marks(), BLANK_MARK, this::mark);
    latestMs = marks.stream().mapToLong(Mark::lastMs).max().orElse(latestMs);
    return new Sent(beat, marks);
  }

  private Mark mark(Mark given) {
    boolean sameKey =
        flags.code(wasSameKey ? SAME_KEY_AGAIN : SAME_KEY, given.key().equals(before.key()));
    boolean sameSite = sameKey && flags.code(SAME_SITE, given.site().equals(before.site()));
    String key = sameKey ? before.key() : keys.code(0, given.key());
    String site = sameSite ? before.site() : sites.code(0, given.site());
    Field field = sameKey ? Field.LAST_OF_NEW_SITE : Field.LAST_OF_NEW_KEY;
    long lastMs =
        sameSite
            ? number(Field.LAST_OF_SAME_SITE, before.lastMs(), given.lastMs())
            : number(field, latestMs, given.lastMs());
    long firstMs =
        sameSite && lastMs == before.lastMs()
            ? number(Field.LENGTH_OF_SAME_LAST, before.firstMs(), given.firstMs())
            : number(Field.NEW_LENGTH, lastMs, given.firstMs());
    wasSameKey = sameKey;
    before = new Mark(relevance(given.relevance()), key, site, firstMs, lastMs);
    return before;
  }

  /** As a text, it is recognized when it comes again. */
  private Relevance relevance(Relevance given) {
    String text =
        relevances.code(
            0, Long.toHexString(given.digest()) + "/" + Integer.toHexString(given.gapMs()));
    int slash = text.indexOf('/');
    require(slash > 0, "a relevance is garbled");
    try {
      return new Relevance(
          Long.parseUnsignedLong(text, 0, slash, 16),
          Integer.parseUnsignedInt(text, slash + 1, text.length(), 16));
    } catch (NumberFormatException garbled) {
      throw new WireException("a relevance is garbled");
    }
  }

  private long number(Field field, long known, long given) {
    return numbers.near(field.ordinal(), known, given);
  }
}
