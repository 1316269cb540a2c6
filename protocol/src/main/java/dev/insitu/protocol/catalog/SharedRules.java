package dev.insitu.protocol.catalog;

import dev.insitu.rules.Schema;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Compiles each text once for all sites of a process that runs many, such as the rig's. It forgets
 * nothing, so a node has no use for it. Safe for concurrent use.
 */
public final class SharedRules {
  private record Source(String text, List<Schema> streams) {}

  private final Map<Source, LaneRule> compiled = new ConcurrentHashMap<>();

  public LaneCompiler newCompiler() {
    return new LaneCompiler(
        (member, streams) ->
            compiled.computeIfAbsent(
                new Source(member.text(), streams), unused -> LaneCompiler.parse(member, streams)));
  }
}
