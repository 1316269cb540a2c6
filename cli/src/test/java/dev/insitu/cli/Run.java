package dev.insitu.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;

/** One run of the command, in this process. */
record Run(int exitCode, String out, String err) {
  static Run insitu(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Insitu.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    return new Run(exitCode, out.toString(), err.toString());
  }

  /** The output, if it is a JSON value on each line. */
  List<JsonNode> lines() throws IOException {
    return Output.JSON.readerFor(JsonNode.class).<JsonNode>readValues(out).readAll();
  }

  JsonNode json() throws IOException {
    return Output.JSON.readTree(out);
  }
}
