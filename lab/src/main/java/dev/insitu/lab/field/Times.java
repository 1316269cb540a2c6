package dev.insitu.lab.field;

import java.util.Map;
import java.util.TreeMap;

/**
 * Where the time went, on some machines in some span. Like a {@link Tally}, these add up.
 *
 * @param phases how many of each phase's waits ended by each number of milliseconds
 * @param lastReports how often a member's report was a beat's last at its gateway
 * @param slowBatches how many of a site's batches waited over a second to be saved
 * @param refusals the batches that each site refused, by reason
 * @param machines the processors' ticks in each state, by machine
 * @param threads the microseconds that each kind of thread ran, by the role of its node
 * @param queues likewise those that it waited for a core
 */
record Times(
    Map<String, TreeMap<Long, Long>> phases,
    Map<String, Long> lastReports,
    Map<String, Long> slowBatches,
    Map<String, TreeMap<String, Long>> refusals,
    Map<String, TreeMap<String, Long>> machines,
    Map<String, TreeMap<String, Long>> threads,
    Map<String, TreeMap<String, Long>> queues) {

  static Times empty() {
    return new Times(
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>());
  }

  static <K> void count(Map<String, TreeMap<K, Long>> table, String row, K column, long more) {
    if (more != 0) {
      table.computeIfAbsent(row, unused -> new TreeMap<>()).merge(column, more, Long::sum);
    }
  }

  void add(Times other) {
    other.lastReports.forEach((member, beats) -> lastReports.merge(member, beats, Long::sum));
    other.slowBatches.forEach((site, batches) -> slowBatches.merge(site, batches, Long::sum));
    add(refusals, other.refusals);
    add(phases, other.phases);
    add(machines, other.machines);
    add(threads, other.threads);
    add(queues, other.queues);
  }

  private static <K> void add(
      Map<String, TreeMap<K, Long>> table, Map<String, TreeMap<K, Long>> other) {
    other.forEach((row, cells) -> cells.forEach((column, more) -> count(table, row, column, more)));
  }
}
