package dev.insitu.cli;

import dev.insitu.ingest.ListFile;
import dev.insitu.reference.Lists;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The {@code --list} option, for any command that plays a trace to mix in. */
public final class ListFiles {
  @Option(
      names = "--list",
      paramLabel = "NAME=FILE",
      description = "The entries of a list, one a line. Repeat it for each list.")
  private List<String> given = List.of();

  /** A list that no file is given for is empty, which is worth a warning. */
  public Lists read(Script script, Consumer<String> notes) throws IOException {
    Map<String, Set<String>> entries = new TreeMap<>();
    for (String pair : given) {
      String[] parts = pair.split("=", 2);
      if (parts.length < 2 || parts[1].isEmpty()) {
        throw new IllegalArgumentException("--list takes NAME=FILE, not " + pair);
      }
      requireDeclared(script, parts[0]);
      if (entries.put(parts[0], entriesOf(Path.of(parts[1]))) != null) {
        throw new IllegalArgumentException("--list gives " + parts[0] + " twice");
      }
    }
    script.rules().stream()
        .flatMap(rule -> rule.lists().stream())
        .distinct()
        .filter(list -> entries.getOrDefault(list, Set.of()).isEmpty())
        .forEach(
            list ->
                notes.accept(
                    "warning: the list %s is empty; fill it with --list %1$s=FILE"
                        .formatted(list)));
    return new Lists(entries);
  }

  private static void requireDeclared(Script script, String list) {
    if (!script.lists().contains(list)) {
      throw new IllegalArgumentException(
          "the rules declare no list named %s; choose from %s".formatted(list, script.lists()));
    }
  }

  private static Set<String> entriesOf(Path file) throws IOException {
    Set<String> entries = new HashSet<>();
    ListFile.read(file, entries::add);
    return entries;
  }
}
