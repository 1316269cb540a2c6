package dev.insitu.cli;

import dev.insitu.host.config.ConfigException;
import dev.insitu.ingest.TextFile;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The {@code --rules} option, for any command to mix in. */
public final class RulesFile {
  private static final Pattern DECLARATION = Pattern.compile("(?im)^\\s*CREATE\\s+STREAM\\b");
  private static final Pattern RULE = Pattern.compile("(?im)^\\s*CREATE\\s+RULE\\b");

  @Option(
      names = "--rules",
      required = true,
      paramLabel = "FILE",
      description = "The CREATE STREAM, CREATE LIST and CREATE RULE statements.")
  private Path file;

  public Script parse() throws IOException {
    return parse(file);
  }

  public static Script parse(Path file) throws IOException {
    return parse(file, Script::parse);
  }

  /** The text of examples/rules.sql, which the program carries with it. */
  public static String examplesText() throws IOException {
    try (InputStream text = RulesFile.class.getResourceAsStream("/examples/rules.sql")) {
      return new String(text.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  /** The rules of a file that declares its streams, or else its one rule on a cluster's. */
  public static List<Rule> rulesFor(List<Schema> streams, Path file) throws IOException {
    if (!declaresStreams(file) && RULE.matcher(TextFile.readWhole(file)).results().count() > 1) {
      throw new IllegalArgumentException(
          file
              + " has several rules, so it must declare their streams; 'insitu streams list' prints them");
    }
    return parse(
        file,
        text ->
            DECLARATION.matcher(text).find()
                ? Script.parse(text).rules()
                : List.of(Script.parseRule(text, streams)));
  }

  /** Such a file also declares its lists. Any other holds one rule for a cluster. */
  public static boolean declaresStreams(Path file) throws IOException {
    return DECLARATION.matcher(TextFile.readWhole(file)).find();
  }

  /** Refuses a file's one rule if it tests any other list. */
  public static void requireLists(List<Schema> streams, List<String> lists, Path file)
      throws IOException {
    parse(file, text -> Script.parseRule(text, streams, lists));
  }

  public static Rule named(List<Rule> rules, String name) {
    return rules.stream()
        .filter(rule -> rule.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "there is no rule named %s; choose from %s"
                        .formatted(name, rules.stream().map(Rule::name).toList())));
  }

  private static <T> T parse(Path file, Function<String, T> parser) throws IOException {
    try {
      return parser.apply(TextFile.readWhole(file));
    } catch (RuleException mistake) {
      throw new ConfigException(file, mistake);
    }
  }

  /** The file's path, once it is known to hold no mistake. */
  public Path checked() throws IOException {
    parse();
    return file;
  }

  /** A short trace may lack a site for good reason, so this is not an error. */
  public static void warnOfAbsentSites(Script script, Collection<String> inTrace, PrintWriter err) {
    for (Rule rule : script.rules()) {
      List<String> absent = rule.sites().stream().filter(site -> !inTrace.contains(site)).toList();
      if (!absent.isEmpty()) {
        err.printf("warning: %s is AT SITES %s, which the trace lacks%n", rule.name(), absent);
      }
    }
  }

  public static Schema onlyStream(Script script) {
    List<Schema> streams =
        script.rules().stream()
            .flatMap(rule -> rule.stream().sources().stream())
            .map(Schema::declared)
            .distinct()
            .toList();
    if (streams.isEmpty()) {
      throw new IllegalArgumentException("the rules file has no CREATE RULE");
    } else if (streams.size() > 1) {
      throw new IllegalArgumentException(
          "a file holds one stream, but the rules are on %d; give reference or simulate each file as STREAM=FILE"
              .formatted(streams.size()));
    }
    return streams.get(0);
  }
}
