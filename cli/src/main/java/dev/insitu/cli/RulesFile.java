package dev.insitu.cli;

import dev.insitu.node.config.ConfigException;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --rules} option, for any command to mix in. */
final class RulesFile {
  @Option(
      names = "--rules",
      required = true,
      paramLabel = "FILE",
      description = "The CREATE STREAM and CREATE RULE statements.")
  private Path file;

  Script parse() throws IOException {
    try {
      return Script.parse(Files.readString(file));
    } catch (RuleException mistake) {
      throw new ConfigException(file, mistake);
    }
  }

  /** The file's path, once it is known to hold no mistake. */
  Path checked() throws IOException {
    parse();
    return file;
  }

  static Schema onlyStream(Script script) {
    List<Schema> streams = script.rules().stream().map(Rule::stream).distinct().toList();
    if (streams.size() != 1) {
      throw new IllegalArgumentException(
          "a trace holds one stream, but the rules are on " + streams.size());
    }
    return streams.get(0);
  }
}
