package dev.insitu.api.csv;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.regex.Pattern;

/** Writes the cells and lines of RFC 4180, so that a spreadsheet takes every text for text. */
public final class Csv {
  /** Without it, Excel reads the file in the machine's code page. */
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** The texts that begin with a letter, and still are read as a truth value or a date. */
  private static final Pattern CONVERTED_WORDS =
      Pattern.compile(
          "(?is)(true|false)\\s*|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\\W*\\d.*");

  /** A spreadsheet that expects another separator begins a cell there, whatever the quotes. */
  private static final Pattern INNER_FORMULA = Pattern.compile("[;\\t\\r\\n](?=[\" ]*[-=+@])");

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC);

  private Csv() {}

  /** The first line of a file. */
  public static String heading(List<String> names) {
    return BYTE_ORDER_MARK + line(names.stream().map(Csv::text).toList());
  }

  public static String line(List<String> cells) {
    return cells.stream().collect(joining(",", "", "\r\n"));
  }

  /**
   * Quotes alone don't keep a spreadsheet from running =1+1, or from dropping the plus and the
   * zeros of a phone number. So a text that may be taken for anything else gets an apostrophe.
   */
  public static String text(String text) {
    if (text.isEmpty()) {
      return "";
    }
    boolean isPlain =
        Character.isLetter(text.codePointAt(0)) && !CONVERTED_WORDS.matcher(text).matches();
    String guarded = (isPlain ? "" : "'") + INNER_FORMULA.matcher(text).replaceAll("$0'");
    return "\"" + guarded.replace("\"", "\"\"") + "\"";
  }

  /** A spreadsheet's numbers have 15 digits, so a longer whole one, such as a card's, is a text. */
  public static String number(BigDecimal number) {
    String digits = number.toString();
    return number.scale() == 0 && number.precision() > 15 ? text(digits) : digits;
  }

  public static String time(long epochMs) {
    return TIME.format(Instant.ofEpochMilli(epochMs));
  }
}
