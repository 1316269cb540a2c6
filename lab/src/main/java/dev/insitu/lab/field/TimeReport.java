package dev.insitu.lab.field;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Says where the time of one span of a run went. */
record TimeReport(Fleet fleet, Times times, long spanMs) {
  private static final List<String> PHASES =
      List.of("report", "last_report", "pull", "commit", "after_beat");
  private static final int MOST_THREADS = 7;
  private static final int MOST_MEMBERS = 4;

  String toText() {
    StringBuilder text = new StringBuilder();
    for (String phase : PHASES) {
      line(text, phase, waits(times.phases().getOrDefault(phase, new TreeMap<>())));
    }
    line(text, "most often last", lastMembers());
    line(text, "slow batches", slowBatches());
    line(text, "refused batches", refusals());
    line(text, "sites' machines", shares(Set.copyOf(fleet.hosts(fleet.members()))));
    line(text, "the coordinators'", shares(Set.copyOf(fleet.hosts(fleet.coordinators()))));
    times.threads().forEach((role, ranUs) -> line(text, "cores of " + role, cores(role, ranUs)));
    return text.toString();
  }

  private static void line(StringBuilder text, String name, String value) {
    text.append("  %-17s %s%n".formatted(name, value));
  }

  /**
   * @param endedBy a histogram whose buckets include those before
   */
  static String waits(TreeMap<Long, Long> endedBy) {
    if (endedBy.isEmpty()) {
      return "none";
    }
    long all = endedBy.lastEntry().getValue();
    return "half %s, 90%% %s, 99%% %s, all %,d %s"
        .formatted(
            boundOf(endedBy, 0.5 * all),
            boundOf(endedBy, 0.9 * all),
            boundOf(endedBy, 0.99 * all),
            all,
            boundOf(endedBy, all));
  }

  private static String boundOf(TreeMap<Long, Long> endedBy, double rank) {
    long boundMs =
        endedBy.entrySet().stream()
            .filter(bucket -> bucket.getValue() >= rank)
            .findFirst()
            .orElseThrow()
            .getKey();
    return boundMs == Long.MAX_VALUE ? "later" : "by %,d ms".formatted(boundMs);
  }

  private String lastMembers() {
    long beats = sum(times.lastReports());
    return largest(times.lastReports(), MOST_MEMBERS).stream()
        .map(
            last ->
                "%s %d%% (its machine: %s)"
                    .formatted(
                        last.getKey(),
                        100 * last.getValue() / beats,
                        shares(Set.of(fleet.hostOf(last.getKey())))))
        .collect(joining("\n" + " ".repeat(20)));
  }

  /** A slow machine shows as many of its sites, and a refusal as its reason. */
  private String slowBatches() {
    Map<String, Long> byHost = new TreeMap<>();
    times.slowBatches().forEach((site, count) -> byHost.merge(hostOf(site), count, Long::sum));
    StringBuilder text =
        new StringBuilder(
            "%,d waited over 1 s, at %d sites on %d machines"
                .formatted(sum(byHost), times.slowBatches().size(), byHost.size()));
    for (Map.Entry<String, Long> host : largest(byHost, MOST_MEMBERS)) {
      Map<String, Long> own = new TreeMap<>(times.slowBatches());
      own.keySet().removeIf(site -> !hostOf(site).equals(host.getKey()));
      text.append("\n" + " ".repeat(20))
          .append(
              "%,d at %d sites, most at %s (their machine: %s)"
                  .formatted(
                      host.getValue(), own.size(), largest(own, 2), shares(Set.of(host.getKey()))));
    }
    return text.toString();
  }

  private String hostOf(String site) {
    return fleet
        .hosts(fleet.members().stream().filter(it -> site.equals(it.site())).toList())
        .get(0);
  }

  private String refusals() {
    Map<String, Long> byReason = new TreeMap<>();
    Map<String, Long> bySite = new TreeMap<>();
    times
        .refusals()
        .forEach(
            (site, counts) -> {
              bySite.put(site, sum(counts));
              counts.forEach((reason, count) -> byReason.merge(reason, count, Long::sum));
            });
    return bySite.isEmpty()
        ? "none"
        : "%s, at %d sites, most at %s"
            .formatted(byReason, bySite.size(), largest(bySite, MOST_MEMBERS));
  }

  private String shares(Set<String> hosts) {
    Map<String, Long> ticks = new TreeMap<>();
    for (String host : hosts) {
      times
          .machines()
          .getOrDefault(host, new TreeMap<>())
          .forEach((state, more) -> ticks.merge(state, more, Long::sum));
    }
    long all = sum(ticks);
    return largest(ticks, ticks.size()).stream()
        .map(state -> "%.1f%% %s".formatted(100.0 * state.getValue() / all, state.getKey()))
        .collect(joining(", "));
  }

  private String cores(String role, Map<String, Long> ranUs) {
    double coreUs = 1000.0 * spanMs;
    long queuedUs = sum(times.queues().getOrDefault(role, new TreeMap<>()));
    return "%.2f, and %.2f waiting for one: ".formatted(sum(ranUs) / coreUs, queuedUs / coreUs)
        + largest(ranUs, MOST_THREADS).stream()
            .map(kind -> "%.2f %s".formatted(kind.getValue() / coreUs, kind.getKey()))
            .collect(joining(", "));
  }

  private static long sum(Map<String, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  private static List<Map.Entry<String, Long>> largest(Map<String, Long> counts, int most) {
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(most)
        .toList();
  }
}
