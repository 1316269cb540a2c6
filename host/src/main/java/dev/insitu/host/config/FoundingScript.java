package dev.insitu.host.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.catalog.HeldRules;
import dev.insitu.ingest.TextFile;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.probability.predicates.CompiledSize;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;

/** Reads the rules file that a cluster starts with. */
public final class FoundingScript {
  private FoundingScript() {}

  /** Refuses a file that is too large for the logs, which could then never found the cluster. */
  public static Script read(Path file) throws IOException {
    Script script = Script.parse(TextFile.readWhole(file));
    long bytes =
        HeldRules.textBytes(script.rules().stream())
            + script.streams().stream()
                .mapToLong(stream -> stream.text().getBytes(UTF_8).length)
                .sum();
    if (bytes > HeldRules.MAX_TEXT_BYTES) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "%s: its statements have %,d bytes, and a cluster may hold at most %,d",
              file,
              bytes,
              HeldRules.MAX_TEXT_BYTES));
    }
    for (Schema stream : script.streams()) {
      stream
          .refusal()
          .ifPresent(
              reason -> {
                throw new IllegalArgumentException(file + ": " + reason);
              });
    }
    long tests = script.rules().stream().mapToLong(rule -> CompiledSize.tests(rule.body())).sum();
    if (tests > HeldRules.MAX_COMPILED_TESTS) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "%s: its rules compile to %,d tests, and a cluster may hold at most %,d",
              file,
              tests,
              HeldRules.MAX_COMPILED_TESTS));
    }
    return script;
  }
}
