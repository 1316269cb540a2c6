package dev.insitu.lab.simulator;

import dev.insitu.lab.history.History;
import dev.insitu.protocol.message.RuleWatermark;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells a history when a site's work on a lagging rule stands still. It looks at the site itself,
 * so that a coordinator which hears nothing can't make it seem so.
 */
final class StallWatcher {
  static final long EVERY_MS = 100;

  /** It is 5 s, less what two looks can miss. */
  private static final long STALL_MS = 5_000 - 2 * EVERY_MS;

  private record Version(String rule, int number) {}

  /** A version has two members while it changes its filter. */
  private record Position(Version version, int member, long beat, int percent) {}

  private final String site;
  private final List<SiteMachine> members;
  private final History history;
  private final Set<Version> stalled = new HashSet<>();
  private Map<Position, Long> sinceMs = Map.of();

  StallWatcher(String site, List<SiteMachine> members, History history) {
    this.site = site;
    this.members = members;
    this.history = history;
  }

  void look(long nowMs) {
    if (!(members.get(0).log.leader() instanceof SiteMachine leader) || !leader.isReady()) {
      return;
    }
    Map<Position, Long> later = new HashMap<>();
    leader
        .site()
        .rules()
        .backlogs()
        .forEach(
            (rule, watermark) -> {
              Position at =
                  positionOf(new Version(rule.rule().name(), rule.version()), rule.id(), watermark);
              later.put(at, sinceMs.getOrDefault(at, nowMs));
            });
    sinceMs = later;
    later.forEach(
        (at, firstMs) -> {
          if (nowMs - firstMs >= STALL_MS && stalled.add(at.version())) {
            history.ruleStalled(site, at.version().rule(), at.version().number(), nowMs);
          }
        });
    for (Version version : List.copyOf(stalled)) {
      if (later.keySet().stream().noneMatch(at -> at.version().equals(version))) {
        stalled.remove(version);
        history.ruleCaughtUp(site, version.rule(), version.number(), nowMs);
      }
    }
  }

  private static Position positionOf(Version version, int member, RuleWatermark watermark) {
    return new Position(version, member, watermark.beat(), watermark.percent());
  }
}
