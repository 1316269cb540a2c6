package dev.insitu.ingest.file;

import dev.insitu.ingest.BadValue;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the first text of one column that may not be what its author meant. Such a text is valid,
 * and rules compare it exactly as it stands.
 */
final class TextDoubts {
  private static final Pattern ROUNDED_DIGITS = Pattern.compile("\\d[.,]\\d+E\\+\\d\\d");
  private static final Set<String> WORDS_FOR_MISSING =
      Set.of("null", "\\n", "n/a", "#n/a", "nan", "-");

  /** With a full stop after it. */
  private static final int LONGEST_WORD_FOR_MISSING = 5;

  /** Only so many different texts are held against each other. Each is looked at by itself. */
  private static final int MOST_TEXTS = 10_000;

  // After so many rows, the same goes for a column with more than a few.
  private static final int MOST_ROWS_OF_NAMES = 100_000;
  private static final int FEW_TEXTS = 1_000;

  /** Characters that show as nothing. Some scripts need them, but no text of ASCII does. */
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cc}\\p{Cf}&&[^\\t\\r\\n]]");

  private static final Pattern PHONE_NUMBER = Pattern.compile("\\+?[0-9 ()/-]{8,24}");

  /** Two spellings of a phone number end in at least so many equal digits. */
  private static final int PHONE_DIGITS = 8;

  private final Map<String, String> byLastDigits = new HashMap<>();
  private final Set<String> texts = new HashSet<>();
  private final Map<String, String> byFolded = new HashMap<>();
  private boolean compares = true;
  private boolean done;
  private long checked;

  /** The rest of a sentence about this text, at most once. */
  Optional<String> check(String text) {
    if (done) {
      return Optional.empty();
    }
    Optional<String> doubt =
        (compares ? texts.add(text) : !isPlain(text)) ? doubtOf(text) : Optional.empty();
    done = doubt.isPresent();
    boolean holdsNames = ++checked > MOST_ROWS_OF_NAMES && texts.size() > FEW_TEXTS;
    if (compares && (done || holdsNames || texts.size() == MOST_TEXTS)) {
      compares = false;
      texts.clear();
      byFolded.clear();
      byLastDigits.clear();
    }
    return doubt;
  }

  /** Spares most texts a closer look. */
  private static boolean isPlain(String text) {
    if (text.isEmpty() || text.startsWith(" ") || text.endsWith(" ") || text.contains("E+")) {
      return false;
    }
    boolean mayMeanMissing = text.length() <= LONGEST_WORD_FOR_MISSING;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next < ' ' || (next > '~' && !Character.isLetter(next))) {
        return false;
      }
      mayMeanMissing &= next < '0' || next > '9';
    }
    return !mayMeanMissing;
  }

  private Optional<String> doubtOf(String text) {
    String plain = Normalizer.normalize(text, Normalizer.Form.NFKC);
    Matcher invisible = INVISIBLE.matcher(plain);
    String visible = invisible.replaceAll("");
    String lower = visible.toLowerCase(Locale.ROOT);
    String folded = lower.endsWith(".") ? lower.substring(0, lower.length() - 1) : lower;
    if (text.isEmpty()) {
      return Optional.of("is an empty text, as it is quoted; a missing value has no quotes");
    } else if (!plain.equals(plain.strip())) {
      return Optional.of("has spaces around it, which count as part of the text");
    } else if (invisible.find(0) && visible.chars().allMatch(letter -> letter < 0x80)) {
      return Optional.of(
          "has the invisible U+%04X, which counts as part of the text"
              .formatted(invisible.group().codePointAt(0)));
    } else if (WORDS_FOR_MISSING.contains(folded)) {
      return Optional.of("is read as a text; only an empty cell is a missing value");
    } else if (ROUNDED_DIGITS.matcher(text).matches()) {
      return Optional.of("looks like digits that a spreadsheet has rounded, so keys may merge");
    } else if (!compares) {
      return Optional.empty();
    }
    return Optional.ofNullable(byFolded.putIfAbsent(folded, text))
        .map(other -> "and " + BadValue.quote(other) + " look alike, but are different texts")
        .or(() -> otherSpellingOfNumber(text));
  }

  private Optional<String> otherSpellingOfNumber(String text) {
    String digits = PHONE_NUMBER.matcher(text).matches() ? digitsOf(text) : "";
    if (digits.length() < PHONE_DIGITS) {
      return Optional.empty();
    }
    return Optional.ofNullable(
            byLastDigits.putIfAbsent(digits.substring(digits.length() - PHONE_DIGITS), text))
        .filter(
            other ->
                digitsOf(other).equals(digits)
                    || isLocalFormOf(text, other)
                    || isLocalFormOf(other, text))
        .map(
            other ->
                "and "
                    + BadValue.quote(other)
                    + " look like one phone number, but are different texts; E164 makes them one");
  }

  private static boolean isLocalFormOf(String local, String full) {
    return !local.startsWith("+")
        && (full.startsWith("+") || local.startsWith("0"))
        && digitsOf(full).endsWith(digitsOf(local))
        && digitsOf(full).length() <= digitsOf(local).length() + 3;
  }

  private static String digitsOf(String number) {
    return number.replaceAll("[^0-9]", "").replaceFirst("^0+", "");
  }
}
