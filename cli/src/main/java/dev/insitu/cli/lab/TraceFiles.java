package dev.insitu.cli.lab;

import dev.insitu.cli.FileFormOptions;
import dev.insitu.cli.RulesFile;
import dev.insitu.reference.trace.Trace;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The files that make a trace, for any command to mix in. */
public final class TraceFiles {
  @Mixin FileFormOptions form;

  @Parameters(
      arity = "1..*",
      paramLabel = "[STREAM=]FILE",
      description =
          "CSV or lines of JSON, with times and sites, in any order, plain or in gzip."
              + " - is standard input.")
  List<String> arguments;

  Trace open(Script script, Consumer<String> notes) throws IOException {
    return Trace.open(parts(script), form.form(), notes);
  }

  Trace openHopefully(Script script, Consumer<String> notes) throws IOException {
    return Trace.openHopefully(parts(script), form.form(), notes);
  }

  private List<Trace.Part> parts(Script script) {
    return arguments.stream().map(argument -> part(argument, script)).toList();
  }

  /** Reads {@code FILE} or {@code STREAM=FILE}. */
  public static Trace.Part part(String argument, Script script) {
    for (Schema stream : script.streams()) {
      if (argument.startsWith(stream.name() + "=")) {
        return new Trace.Part(
            Path.of(argument.substring(stream.name().length() + 1)), stream.declared());
      }
    }
    if (argument.matches("\\w+=.*") && !Files.exists(Path.of(argument))) {
      throw new IllegalArgumentException(
          "%s is no file, and names none of the streams %s"
              .formatted(argument, script.streams().stream().map(Schema::name).toList()));
    }
    return new Trace.Part(Path.of(argument), RulesFile.onlyStream(script));
  }
}
