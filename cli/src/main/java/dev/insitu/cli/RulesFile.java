package dev.insitu.cli;

import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --rules} option, for any command to mix in. */
public final class RulesFile {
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
    return RulesText.read(file).script();
  }

  /** The text of examples/rules.sql, which the program carries with it. */
  public static String examplesText() throws IOException {
    try (InputStream text = RulesFile.class.getResourceAsStream("/examples/rules.sql")) {
      return new String(text.readAllBytes(), StandardCharsets.UTF_8);
    }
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

  /** The path of the file, once it is known to hold no mistake, or of a copy if it is a pipe. */
  public Path checked() throws IOException {
    RulesText rules = RulesText.read(file);
    rules.script();
    if (Files.isRegularFile(file)) {
      return file;
    }
    Path copy = Files.createTempFile("insitu-rules", ".sql");
    copy.toFile().deleteOnExit();
    return Files.writeString(copy, rules.text());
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
