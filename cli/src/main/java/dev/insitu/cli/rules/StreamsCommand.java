package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.RulesFile;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "streams", description = "Lists and changes the streams of a running cluster.")
public final class StreamsCommand {
  private static final String PATH = "/v1/streams";

  @Command(
      description =
          "Prints the CREATE STREAM statement of each of a cluster's streams, and the CREATE TABLE of each table.")
  void list(@Mixin Target target, @Mixin Output output) throws IOException, InterruptedException {
    JsonNode answer = target.coordinators().get(PATH);
    output.result(
        answer,
        () -> {
          answer.get("streams").forEach(stream -> output.line(stream.get("text").asText()));
          answer.path("tables").forEach(table -> output.line(table.asText()));
        });
  }

  @Command(
      description =
          "Creates the streams of a file, or adds their UNIQUE and their new NULL or DEFAULT columns, and sets their lateness.")
  void put(
      @Mixin Target target,
      @Mixin Output output,
      @Parameters(paramLabel = "FILE", description = "A rules file. Its rules are left alone.")
          Path file,
      @Parameters(
              paramLabel = "NAME",
              arity = "0..1",
              description = "Only this stream of the file.")
          @Nullable String name)
      throws IOException, InterruptedException {
    List<Schema> streams =
        RulesFile.parse(file).streams().stream()
            .filter(stream -> name == null || stream.name().equals(name))
            .toList();
    if (streams.isEmpty()) {
      throw new IllegalArgumentException(
          file + " declares no stream" + (name == null ? "" : " named " + name));
    }
    for (Schema stream : streams) {
      JsonNode answer = put(target.coordinators(), stream);
      output.result(answer, () -> output.line(answer.get("text").asText()));
    }
  }

  /** The streams as these nodes know them. */
  public static List<Schema> fetch(Nodes nodes) throws IOException, InterruptedException {
    return declared(nodes).streams();
  }

  /** By stream, when its lateness was last changed, or 0. */
  public static Map<String, Long> latenessChangesMs(Nodes nodes)
      throws IOException, InterruptedException {
    return nodes
        .get(PATH)
        .get("streams")
        .valueStream()
        .collect(
            Collectors.toMap(
                it -> it.get("name").asText(), it -> it.path("lateness_from").asLong()));
  }

  public static JsonNode put(Nodes nodes, Schema stream) throws IOException, InterruptedException {
    return nodes.change("PUT", PATH + "/" + Nodes.segment(stream.name()), stream.text());
  }

  /** The same as {@link #fetch} with the tables, as a script without rules and lists. */
  public static Script declared(Nodes nodes) throws IOException, InterruptedException {
    JsonNode answer = nodes.get(PATH);
    return new Script(
        answer
            .get("streams")
            .valueStream()
            .map(it -> Script.parseStream(it.get("text").asText()))
            .toList(),
        List.of(),
        List.of(),
        answer.path("tables").valueStream().map(it -> Script.parseTable(it.asText())).toList());
  }
}
