package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.ShadowOption;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands that list a rule's versions, and put one of them or its shadow in force. */
final class VersionCommands {
  private VersionCommands() {}

  @Command(
      name = "promote",
      description =
          "Puts a rule's shadow in force, and waits until it is live. The shadow then ends. Exits with 3 if it is refused.")
  static final class Promote implements Callable<Integer> {
    @Mixin Target target;
    @Mixin Output output;

    @Parameters(index = "0", paramLabel = "NAME")
    String name;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Nodes coordinators = target.coordinators();
      List<String> headers = List.of(coordinators.headersOfNewChange());
      JsonNode newest =
          first(
                  history(coordinators, name, Query.NONE.with("shadow", true)),
                  it -> hasStatus(it, "preparing") || hasStatus(it, "live"))
              .orElseThrow(
                  () -> new IllegalArgumentException(name + " has no shadow that is running"));
      return putInForce(coordinators, output, name, "promote", newest, headers);
    }
  }

  @Command(
      name = "history",
      description = "Lists the versions of a rule, newest first, even if it was deleted.")
  static final class History implements Callable<Integer> {
    @Mixin Target target;
    @Mixin Output output;
    @Mixin ShadowOption shadow;

    @Parameters(index = "0", paramLabel = "NAME")
    String name;

    @Override
    public Integer call() throws IOException, InterruptedException {
      JsonNode history = history(target.coordinators(), name, shadow.query());
      output.result(history, () -> history.get("versions").forEach(this::print));
      return 0;
    }

    private void print(JsonNode version) {
      long fromMs = version.path("live_from").asLong(-1);
      output.file(
          "-- version %s (%s)%s%s\n%s\n"
              .formatted(
                  version.get("version"),
                  version.get("status").asText(),
                  fromMs < 0 ? "" : ", from " + (fromMs == 0 ? "the start" : Output.time(fromMs)),
                  version.has("live_until")
                      ? " until " + Output.time(version.get("live_until").asLong())
                      : "",
                  version.get("text").asText()));
    }
  }

  @Command(
      name = "rollback",
      description =
          "Puts an earlier text of a rule in force as a new version, and waits until it is live. Exits with 3 if it is refused.")
  static final class Rollback implements Callable<Integer> {
    @Mixin Target target;
    @Mixin Output output;

    @Parameters(index = "0", paramLabel = "NAME")
    String name;

    @Parameters(
        index = "1",
        paramLabel = "VERSION",
        arity = "0..1",
        description = "By default the last one that has ended and differs from the one in force.")
    private @Nullable Integer version;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Nodes coordinators = target.coordinators();
      List<String> headers = new ArrayList<>(List.of(coordinators.headersOfNewChange()));
      JsonNode history = history(coordinators, name, Query.NONE);
      // A restore puts its last text anew, so the version that it has ended has that text too.
      Optional<JsonNode> inForce =
          first(history, it -> hasStatus(it, "live")).map(it -> it.get("text"));
      JsonNode chosen =
          first(
                  history,
                  it ->
                      version == null
                          ? hasStatus(it, "ended")
                              && inForce.filter(it.get("text")::equals).isEmpty()
                          : it.get("version").asInt() == version)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          name
                              + (version == null
                                  ? " has no earlier version with another text"
                                  : " has no version " + version)));
      headers.addAll(
          history.has("etag")
              ? List.of("If-Match", history.get("etag").asText())
              : List.of("If-None-Match", "*"));
      output.note("going back to the text of version " + chosen.get("version"));
      return putInForce(coordinators, output, name, "rollback", chosen, headers);
    }
  }

  /** The first page, with the versions of all. */
  private static JsonNode history(Nodes coordinators, String name, Query scope)
      throws IOException, InterruptedException {
    String path = RulesCommand.path(name) + "/history";
    ObjectNode all = (ObjectNode) coordinators.get(scope.on(path));
    for (JsonNode next = all.remove("next"); next != null; ) {
      JsonNode page = coordinators.get(scope.with("before", next).on(path));
      page.get("versions").forEach(all.withArrayProperty("versions")::add);
      next = page.get("next");
    }
    return all;
  }

  private static Optional<JsonNode> first(JsonNode history, Predicate<JsonNode> test) {
    return history.get("versions").valueStream().filter(test).findFirst();
  }

  private static boolean hasStatus(JsonNode version, String status) {
    return version.get("status").asText().equals(status);
  }

  private static int putInForce(
      Nodes coordinators,
      Output output,
      String name,
      String how,
      JsonNode version,
      List<String> headers)
      throws IOException, InterruptedException {
    String path =
        Query.NONE.with("version", version.get("version")).on(RulesCommand.path(name) + "/" + how);
    JsonNode put = coordinators.call("POST", path, "", headers.toArray(String[]::new));
    return new RulePreparation(coordinators, output, put, version.get("text").asText()).await()
        ? 0
        : Failures.FOUND_WANTING;
  }
}
