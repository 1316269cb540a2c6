package dev.insitu.cli;

import dev.insitu.host.config.ConfigException;
import dev.insitu.ingest.TextFile;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** What a rules file held. It is read only once, since it may be a pipe. */
public record RulesText(Path file, String text) {
  private static final Pattern DECLARATION = Pattern.compile("(?im)^\\s*CREATE\\s+STREAM\\b");
  private static final Pattern RULE = Pattern.compile("(?im)^\\s*CREATE\\s+RULE\\b");

  public static RulesText read(Path file) throws IOException {
    return new RulesText(file, TextFile.readWhole(file));
  }

  public Script script() {
    return parse(() -> Script.parse(text));
  }

  /** The rules of a file that declares its streams, or else its one rule on a cluster's. */
  public List<Rule> rulesFor(List<Schema> streams, List<TableSchema> tables) {
    if (declaresStreams()) {
      return script().rules();
    } else if (RULE.matcher(text).results().count() > 1) {
      throw new IllegalArgumentException(
          file
              + " has several rules, so it must declare their streams; 'insitu streams list' prints them");
    }
    return List.of(parse(() -> Script.parseRule(text, streams, tables)));
  }

  /** Such a file also declares its lists. Any other holds one rule for a cluster. */
  public boolean declaresStreams() {
    return DECLARATION.matcher(text).find();
  }

  /** Refuses a file's one rule if it tests any other list. */
  public void requireLists(List<Schema> streams, List<String> lists, List<TableSchema> tables) {
    parse(() -> Script.parseWritten(text, streams, lists, tables));
  }

  private <T> T parse(Supplier<T> parser) {
    try {
      T parsed = parser.get();
      Script.checkWritten(text);
      return parsed;
    } catch (RuleException mistake) {
      throw new ConfigException(file, mistake);
    }
  }
}
