package dev.insitu.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import dev.insitu.api.console.Explanation;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the ways to print a result, for any command to mix in. */
public final class Output {
  public static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  private static final DateTimeFormatter CLOCK =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss").withZone(ZoneId.systemDefault());
  private static final DateTimeFormatter PRECISE_CLOCK =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss.SSS z").withZone(ZoneId.systemDefault());
  private static final int TITLE_WIDTH = 13;
  private static final int TEXT_WIDTH = 84;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  // Gives scripts output that they can parse. It is off because text is easier for a person to
  // read, so turn it on in scripts. The gain was not measured, and the journal has no entry on it.
  @Option(names = "--json", description = "Prints JSON, one value a line, in place of text.")
  private boolean json;

  /** Prints the value for a script, or else lets the text for a person be printed. */
  public void result(Object value, Runnable forPeople) {
    if (json) {
      out().println(JSON.valueToTree(value).toString());
    } else {
      forPeople.run();
    }
    out().flush();
  }

  /**
   * Many results, each one line, which must hold no control character. A program reads them, so
   * nothing is replaced.
   */
  public void results(Iterable<JsonNode> values, Function<JsonNode, String> asText) {
    StringBuilder lines = new StringBuilder();
    values.forEach(
        value ->
            lines
                .append(json ? value.toString() : asText.apply(value))
                .append(System.lineSeparator()));
    out().print(lines);
    out().flush();
  }

  /** Events are written by strangers, so their control characters never reach a terminal. */
  public void line(String text) {
    out().println(text.replaceAll("[\\p{Cc}\\p{Cf}]", "?"));
  }

  /** Prints a part of a file as it is. */
  public void export(String text) {
    if (json) {
      throw new IllegalArgumentException("give --csv or --json, but not both");
    }
    out().print(text);
    out().flush();
  }

  /** Prints an operator's own text as it is, so that it can be saved and read again. */
  public void file(String text) {
    out().println(text);
  }

  public void note(String text) {
    command.commandLine().getErr().println(text);
  }

  /** The first row is the heading. */
  public void table(List<List<String>> rows) {
    int[] widths = new int[rows.get(0).size()];
    for (List<String> row : rows) {
      for (int i = 0; i < widths.length; i++) {
        widths[i] = Math.max(widths[i], row.get(i).length());
      }
    }
    for (List<String> row : rows) {
      StringBuilder text = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        text.append(row.get(i)).append(" ".repeat(widths[i] - row.get(i).length() + 2));
      }
      line(text.toString().stripTrailing());
    }
  }

  public void paragraphs(List<Explanation.Paragraph> paragraphs) {
    for (Explanation.Paragraph paragraph : paragraphs) {
      line("");
      StringBuilder text = margin(paragraph.title());
      for (String word : paragraph.text().split(" ")) {
        if (text.length() + word.length() >= TITLE_WIDTH + TEXT_WIDTH) {
          line(text.toString());
          text = margin("");
        }
        text.append(' ').append(word);
      }
      line(text.toString());
    }
  }

  public static String time(long epochMs) {
    return CLOCK.format(Instant.ofEpochMilli(epochMs));
  }

  public static String preciseTime(long epochMs) {
    return PRECISE_CLOCK.format(Instant.ofEpochMilli(epochMs));
  }

  public boolean isJson() {
    return json;
  }

  /** Whether the reader has gone, as after {@code | head}. */
  public boolean isClosed() {
    return out().checkError() || System.out.checkError();
  }

  private static StringBuilder margin(String title) {
    return new StringBuilder(title).append(" ".repeat(TITLE_WIDTH - title.length()));
  }

  private PrintWriter out() {
    return command.commandLine().getOut();
  }
}
