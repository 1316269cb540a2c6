package dev.insitu.protocol.codec.coding;

import static dev.insitu.protocol.codec.WireException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Codes a text that has numbers in it, such as {@code card-4711} or a key of several parts, by
 * those numbers alone. What is left without them is its <em>template</em>, which must be that of a
 * text that was spelled out lately.
 */
final class TemplateModel {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{3,18}");
  private static final String HOLE = "\0";
  private static final int MOST_NUMBERS = 4;
  private static final int LONGEST_TEXT = 128;

  private record Parts(String template, List<String> numbers) {}

  private final Coder coder;
  private final int contexts;
  private final FlagModel isKnown;
  private final NumberModel ranks;
  private final RecentTexts templates = new RecentTexts();

  /** By the position of the number in its text. */
  private final List<TextModel> numbers = new ArrayList<>(0);

  TemplateModel(Coder coder, int contexts) {
    this.coder = coder;
    this.contexts = contexts;
    this.isKnown = new FlagModel(coder, contexts);
    this.ranks = new NumberModel(coder, 1);
  }

  /** Returns null if the text must be spelled out. Then let the model {@link #learn} it. */
  @Nullable String code(int context, String given) {
    Parts parts = split(given);
    int rank = parts == null ? RecentTexts.ABSENT : templates.rankOf(parts.template());
    if (!isKnown.code(context, rank != RecentTexts.ABSENT)) {
      return null;
    }
    String[] pieces = templates.use(ranks.code(0, rank)).split(HOLE, -1);
    StringBuilder text = new StringBuilder(pieces[0]);
    for (int hole = 0; hole + 1 < pieces.length; hole++) {
      if (hole == numbers.size()) {
        numbers.add(new TextModel(coder, contexts, false));
      }
      text.append(numbers.get(hole).code(context, parts == null ? "" : parts.numbers().get(hole)));
      text.append(pieces[hole + 1]);
    }
    require(text.length() <= LONGEST_TEXT, "a text is too long for its template");
    coder.allocate(text.length(), Character.BYTES);
    return text.toString();
  }

  void learn(String text) {
    Parts parts = split(text);
    if (parts != null) {
      templates.add(parts.template());
    }
  }

  private static @Nullable Parts split(String text) {
    if (text.length() > LONGEST_TEXT || text.contains(HOLE)) {
      return null;
    }
    List<String> found = new ArrayList<>();
    StringBuilder template = new StringBuilder();
    Matcher number = NUMBER.matcher(text);
    while (number.find()) {
      found.add(number.group());
      number.appendReplacement(template, HOLE);
    }
    return found.isEmpty() || found.size() > MOST_NUMBERS
        ? null
        : new Parts(number.appendTail(template).toString(), found);
  }
}
