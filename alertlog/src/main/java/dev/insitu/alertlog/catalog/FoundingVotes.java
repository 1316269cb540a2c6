package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.message.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The rules file of each voter, until a quorum has the same. A slip in one file therefore never
 * decides what a cluster starts with.
 */
public record FoundingVotes(Map<String, List<?>> files) {
  static final FoundingVotes NONE = new FoundingVotes(Map.of());

  /** A voter's later file replaces its earlier one. */
  FoundingVotes with(Command.Found vote) {
    Map<String, List<?>> more = new HashMap<>(files);
    more.put(vote.voter(), contentOf(vote));
    return new FoundingVotes(more);
  }

  boolean hasQuorum(Command.Found vote) {
    return files.values().stream().filter(contentOf(vote)::equals).count() >= vote.quorum();
  }

  public boolean has(Command.Found vote) {
    return contentOf(vote).equals(files.get(vote.voter()));
  }

  /** Whether any two voters have different files. */
  public boolean isSplit() {
    return files.values().stream().distinct().count() > 1;
  }

  private static List<?> contentOf(Command.Found vote) {
    List<String> rules = vote.rules().stream().map(text -> text.replaceAll("\\s+", " ")).toList();
    return List.of(vote.plan(), vote.streams(), rules);
  }
}
