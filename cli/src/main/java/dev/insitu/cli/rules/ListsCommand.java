package dev.insitu.cli.rules;

import static dev.insitu.cli.rules.ListKind.LIST;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.cli.client.Target;
import dev.insitu.ingest.ListFile;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.rules.ListEntries;
import dev.insitu.rules.Rule;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "lists", description = "Shows and changes the lists of a running cluster.")
public final class ListsCommand {
  @Command(description = "Makes the lines of a file the whole list, which is created if need be.")
  void put(
      @Mixin Target target,
      @Mixin Output output,
      @Option(names = "--empty", description = "Lets a file without entries empty the list.")
          boolean mayEmpty,
      @Parameters(paramLabel = "NAME", description = "The list.") String name,
      @Parameters(paramLabel = "FILE", description = "One entry a line.") Path file)
      throws IOException, InterruptedException {
    // A pipe can be read only once, and a file may be rewritten. Every try sends what was checked.
    Path checked = Files.createTempFile("insitu-list", null);
    checked.toFile().deleteOnExit();
    try {
      long lines = copyEntries(file, checked, output);
      if (lines == 0 && !mayEmpty) {
        throw new IllegalArgumentException(
            file + " has no entries; if the list is to be empty, add --empty");
      }
      output.note("sending %,d lines".formatted(lines));
      ListKind.printChange(
          output,
          target
              .coordinators()
              .upload(
                  LIST.pathOf(name),
                  lines == 0 ? Query.NONE.with("empty", true) : Query.NONE,
                  checked));
    } finally {
      Files.delete(checked);
    }
  }

  private static long copyEntries(Path from, Path to, Output output) throws IOException {
    long[] lines = {0};
    boolean[] hasWarned = {false};
    try (Writer copy = Files.newBufferedWriter(to)) {
      ListFile.readNoted(
          from,
          (entry, note) -> {
            copy.append(ListFile.format(entry, note)).append('\n');
            lines[0]++;
            if (!hasWarned[0] && entry.contains(" ") && entry.matches("\\+?[0-9][0-9 ]*")) {
              hasWarned[0] = true;
              output.note(
                  "warning: '%s' matches only a number with just these spaces".formatted(entry));
            }
          });
    }
    return lines[0];
  }

  @Command(description = "Adds entries, or replaces their reason and their expiry.")
  void add(
      @Mixin Target target,
      @Mixin Output output,
      @Option(names = "--reason", paramLabel = "TEXT", description = "Why they are on the list.")
          @Nullable String reason,
      @Option(
              names = "--for",
              paramLabel = "TIME",
              description = "Removes them after so long, such as 90m, 12h or 7d.")
          @Nullable String life,
      @Parameters(index = "0", paramLabel = "NAME", description = "The list.") String name,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "ENTRY") List<String> entries)
      throws IOException, InterruptedException {
    edit(target, output, "PUT", name, entries, notes(reason, life).toString());
  }

  @Command(description = "Removes entries.")
  void remove(
      @Mixin Target target,
      @Mixin Output output,
      @Parameters(index = "0", paramLabel = "NAME", description = "The list.") String name,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "ENTRY") List<String> entries)
      throws IOException, InterruptedException {
    edit(target, output, "DELETE", name, entries, "");
  }

  @Command(description = "Adds and removes up to 1,000 entries as one change.")
  void change(
      @Mixin Target target,
      @Mixin Output output,
      @Option(names = "--add", paramLabel = "ENTRY", description = "Adds it. May be repeated.")
          @Nullable List<String> added,
      @Option(
              names = "--remove",
              paramLabel = "ENTRY",
              description = "Removes it, if the list has it. May be repeated.")
          @Nullable List<String> removed,
      @Option(
              names = "--reason",
              paramLabel = "TEXT",
              description = "Why the added ones are on the list.")
          @Nullable String reason,
      @Option(
              names = "--for",
              paramLabel = "TIME",
              description = "Removes the added ones after so long, such as 90m, 12h or 7d.")
          @Nullable String life,
      @Parameters(paramLabel = "NAME", description = "The list.") String name)
      throws IOException, InterruptedException {
    if (added == null && removed == null) {
      throw new IllegalArgumentException("give --add or --remove");
    }
    ObjectNode body = Output.JSON.createObjectNode();
    for (String entry : Objects.requireNonNullElse(added, List.<String>of())) {
      body.withArrayProperty("add").add(notes(reason, life).put("entry", entry));
    }
    body.set("remove", Output.JSON.valueToTree(removed));
    ListKind.printChange(
        output, target.coordinators().change("PATCH", LIST.pathOf(name), body.toString()));
  }

  private static ObjectNode notes(@Nullable String reason, @Nullable String life) {
    return Output.JSON
        .createObjectNode()
        .put("reason", reason)
        .put("expires_in", life == null ? null : (Long) milliseconds(life));
  }

  @Command(description = "Shows all lists, one list with its first entries, or one entry.")
  void show(
      @Mixin Target target,
      @Mixin Output output,
      @Option(
              names = "--entries",
              description = "Prints every entry and nothing else, as 'put' takes them.")
          boolean allEntries,
      @Option(
              names = "--site",
              paramLabel = "SITE",
              description = "Shows this site's copy. With --url, give its members instead.")
          @Nullable String site,
      @Option(
              names = "--prefix",
              description = "Shows the site's longest entry that begins the text.")
          boolean prefix,
      @Parameters(index = "0", arity = "0..1", paramLabel = "NAME", description = "The list.")
          @Nullable String name,
      @Parameters(index = "1", arity = "0..1", paramLabel = "ENTRY") @Nullable String entry)
      throws IOException, InterruptedException {
    if (allEntries && (name == null || entry != null)) {
      throw new IllegalArgumentException("--entries takes the name of a list, and no entry");
    } else if (prefix && (site == null || entry == null)) {
      throw new IllegalArgumentException("--prefix takes --site, a list and a text");
    }
    Nodes nodes = target.nodesOf(site);
    if (name == null) {
      LIST.printOverview(nodes, output);
    } else if (entry != null) {
      JsonNode answer = nodes.get(LIST.pathOf(name, entry) + (prefix ? "?prefix=true" : ""));
      output.result(
          answer,
          () -> {
            if (site == null) {
              printEntries(output, List.of(answer));
            } else {
              output.line(
                  "%s is in version %s at %s"
                      .formatted(answer.get("entry").asText(), answer.get("version"), site));
            }
          });
    } else if (allEntries) {
      LIST.printAllItems(nodes, output, name, it -> lineOf(it, site != null));
    } else {
      JsonNode answer = LIST.firstPage(nodes, name);
      output.result(answer, () -> printList(output, answer));
    }
  }

  /** A site's copy is for putting a lost list back, so its entries keep their expiries. */
  private static String lineOf(JsonNode entry, boolean isOfSite) {
    return ListFile.format(
        entry.get("entry").asText(),
        isOfSite && entry.has("expires_at")
            ? ListEntry.newBuilder().setExpiresMs(entry.get("expires_at").asLong()).build()
            : null);
  }

  /** Leaves a list alone that exists. */
  static void create(Nodes coordinators, String name) throws IOException, InterruptedException {
    coordinators.change("PUT", LIST.pathOf(name), "", "If-None-Match", "*");
  }

  /** It leaves out a list that one of these rules adds to. */
  static void warnOfUnfilled(Nodes coordinators, Output output, List<Rule> rules)
      throws IOException, InterruptedException {
    Set<String> read = new TreeSet<>();
    rules.forEach(rule -> read.addAll(rule.lists()));
    for (String name : read) {
      JsonNode list = coordinators.get(LIST.pathOf(name));
      if (list.get("version").asLong() == 0
          && rules.stream()
              .flatMap(rule -> rule.action().stream())
              .noneMatch(action -> action.list().equals(name))) {
        output.note(
            "warning: %s has never been filled, so its rules find nothing there".formatted(name));
      }
    }
  }

  static List<String> names(Nodes coordinators) throws IOException, InterruptedException {
    return coordinators.get(LIST.path()).get("lists").findValuesAsText("name");
  }

  private static void edit(
      Target target, Output output, String method, String name, List<String> entries, String body)
      throws IOException, InterruptedException {
    for (String entry : entries) {
      ListEntries.refusal(entry)
          .ifPresent(
              reason -> {
                throw new IllegalArgumentException("'" + entry + "': " + reason);
              });
    }
    Nodes coordinators = target.coordinators();
    for (String entry : entries) {
      ListKind.printChange(output, coordinators.change(method, LIST.pathOf(name, entry), body));
    }
  }

  private static long milliseconds(String life) {
    if (!life.matches("[1-9][0-9]{0,5}[smhd]")) {
      throw new IllegalArgumentException("--for takes a number and s, m, h or d, such as 7d");
    }
    return Duration.parse((life.endsWith("d") ? "P" : "PT") + life).toMillis();
  }

  private static void printList(Output output, JsonNode list) {
    LIST.printStatuses(output, List.of(list));
    if (list.has("holding_lost_changes")) {
      output.note(
          "warning: the coordinators have lost changes that these sites still use: "
              + ListKind.names(list.get("holding_lost_changes")));
    }
    if (!list.get("entries").isEmpty()) {
      output.line("");
      printEntries(output, list.get("entries").valueStream().toList());
    }
    if (list.has("next")) {
      output.note("--entries prints them all");
    }
  }

  private static void printEntries(Output output, List<JsonNode> entries) {
    List<List<String>> rows =
        new ArrayList<>(List.of(List.of("ENTRY", "SINCE", "EXPIRES", "REASON")));
    entries.forEach(
        entry ->
            rows.add(
                List.of(
                    entry.get("entry").asText(),
                    ListKind.time(entry.path("changed_at")),
                    ListKind.time(entry.path("expires_at")),
                    entry.path("reason").asText())));
    output.table(rows);
  }
}
