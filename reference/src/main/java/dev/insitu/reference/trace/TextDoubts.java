package dev.insitu.reference.trace;

import dev.insitu.ingest.BadValue;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the first text of one column that may not be what its author meant. Such a text is valid,
 * and rules compare it exactly as it stands.
 */
final class TextDoubts {
  private static final Pattern ROUNDED_DIGITS = Pattern.compile("\\d[.,]\\d+E\\+\\d\\d");
  private static final Set<String> WORDS_FOR_MISSING =
      Set.of("null", "\\n", "n/a", "#n/a", "nan", "-");

  /** A column with more different texts holds names, whose slips show among the first. */
  private static final int MOST_TEXTS = 10_000;

  // After so many rows, the same goes for a column with more than a few.
  private static final int MOST_ROWS_OF_NAMES = 100_000;
  private static final int FEW_TEXTS = 1_000;

  private final Set<String> texts = new HashSet<>();
  private final Map<String, String> byFolded = new HashMap<>();
  private boolean done;
  private long checked;

  /** The rest of a sentence about this text, at most once. */
  Optional<String> check(String text) {
    if (done || (++checked > MOST_ROWS_OF_NAMES && texts.size() > FEW_TEXTS) || !texts.add(text)) {
      return Optional.empty();
    }
    Optional<String> doubt = doubtOf(text);
    done = doubt.isPresent() || texts.size() == MOST_TEXTS;
    if (done) {
      texts.clear();
      byFolded.clear();
    }
    return doubt;
  }

  private Optional<String> doubtOf(String text) {
    String plain = Normalizer.normalize(text, Normalizer.Form.NFKC);
    String folded = plain.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
    if (text.isEmpty()) {
      return Optional.of("is an empty text, as it is quoted; a missing value has no quotes");
    } else if (!plain.equals(plain.strip())) {
      return Optional.of("has spaces around it, which count as part of the text");
    } else if (WORDS_FOR_MISSING.contains(folded)) {
      return Optional.of("is read as a text; only an empty cell is a missing value");
    } else if (ROUNDED_DIGITS.matcher(text).matches()) {
      return Optional.of("looks like digits that a spreadsheet has rounded, so keys may merge");
    }
    return Optional.ofNullable(byFolded.putIfAbsent(folded, text))
        .map(other -> "and " + BadValue.quote(other) + " look alike, but are different texts");
  }
}
