package dev.insitu.api.console;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Shadow;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.Cost;
import dev.insitu.site.Site;
import dev.insitu.site.baseline.CentralCost;
import dev.insitu.site.store.SavedEvent;
import dev.insitu.transport.LinkCounters;
import dev.insitu.transport.LinkCounters.Count;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Takes a site's {@link Message.Vitals} now and then, and sends them right behind the next reports
 * to each team, where they need no packet of their own. All calls must come from the core thread.
 */
public final class SiteStatsReporter implements Network {

  static final long LONGEST_PERIOD_MS = 60_000;

  /** The period grows to this share of the time that the member has led. */
  private static final double SHARE_OF_TENURE = 0.1;

  /** The first half of a sample only teaches the encoder, as a link's past would have. */
  private static final int SAMPLE = 2_000;

  private static final long MOST_UNITS = 100 * WorkBudget.UNITS_PER_MILLISECOND;

  /** The TCP/IP headers of a packet and of its acknowledgement. */
  private static final int HEADER_BYTES = 2 * 52;

  private record Reading(long monotonicMs, long events, long bytes) {}

  private final Network links;
  private final LinkCounters distant;
  private final Set<String> told = new HashSet<>();
  private Message.Vitals vitals = Message.Vitals.NONE;
  private Reading last = new Reading(0, 0, 0);
  private long leadingSinceMs;

  public SiteStatsReporter(Network links, LinkCounters distant) {
    this.links = links;
    this.distant = distant;
  }

  @Override
  public void send(String node, Message message) {
    links.send(node, message);
    if (message instanceof Message.Reports && vitals.isKnown() && told.add(node)) {
      links.send(node, vitals);
    }
  }

  @Override
  public boolean isCongested(String node) {
    return links.isCongested(node);
  }

  /** The offset is how far this machine's wall clock is ahead of cluster time. */
  public void poll(Site site, boolean leading, long monotonicMs, long clockOffsetMs) {
    Reading now = new Reading(monotonicMs, site.savedEvents(), distantBytes());
    long elapsedMs = monotonicMs - last.monotonicMs;
    if (!leading || last.monotonicMs == 0) {
      leadingSinceMs = monotonicMs;
      vitals = Message.Vitals.NONE;
      last = now;
    } else if (elapsedMs >= periodMs(monotonicMs)) {
      long eventsPerMinute = Math.max(0, now.events - last.events) * 60_000 / elapsedMs;
      vitals =
          new Message.Vitals(
              eventsPerMinute,
              (now.bytes - last.bytes) * 60_000 / elapsedMs,
              Math.round(eventsPerMinute * centralBytesPerEvent(site, now.events - last.events)),
              clockOffsetMs);
      told.clear();
      last = now;
    }
  }

  private long distantBytes() {
    return distant.get(Count.SENT_BYTES)
        + distant.get(Count.RECEIVED_BYTES)
        + HEADER_BYTES * distant.get(Count.FRAMES)
        + distant.get(Count.SENT_DATAGRAM_BYTES)
        + distant.get(Count.RECEIVED_DATAGRAM_BYTES);
  }

  private double periodMs(long monotonicMs) {
    double grownMs = SHARE_OF_TENURE * (monotonicMs - leadingSinceMs);
    return Math.max(OverviewCollector.SAMPLE_EVERY_MS, Math.min(LONGEST_PERIOD_MS, grownMs));
  }

  private static double centralBytesPerEvent(Site site, long newEvents) {
    long firstSeq = site.nextSeq() - Math.min(newEvents, SAMPLE);
    return site.rules().inForce().stream()
        .filter(rule -> !Shadow.isShadow(rule.name()))
        .collect(Collectors.groupingBy(rule -> rule.stream().name()))
        .values()
        .stream()
        .flatMapToDouble(
            rules ->
                rules.get(0).stream().sources().stream()
                    .mapToDouble(stream -> centralBytesPerEvent(site, rules, stream, firstSeq)))
        .sum();
  }

  /** The first events, as many as can be tested against these rules without holding the site up. */
  private static List<SavedEvent> affordable(List<SavedEvent> events, List<Rule> rules) {
    List<Cost> costs = rules.stream().map(Cost::of).toList();
    int count = 0;
    for (long units = 0; count < events.size() && units < MOST_UNITS; count++) {
      for (Cost cost : costs) {
        units += cost.units(events.get(count).event());
      }
    }
    return events.subList(0, count);
  }

  /** One stream's part. Its sample ends early if its events are wide or its rules costly. */
  private static double centralBytesPerEvent(
      Site site, List<Rule> rules, Schema stream, long firstSeq) {
    List<SavedEvent> sample =
        affordable(site.read(stream.name(), firstSeq, SAMPLE).as(rules.get(0).stream()), rules);
    long afterSeq = sample.isEmpty() ? site.nextSeq() : sample.get(sample.size() - 1).seq() + 1;
    long untilSeq =
        site.read(stream.name(), afterSeq, 1).events().isEmpty() ? site.nextSeq() : afterSeq;
    long middleSeq = (firstSeq + untilSeq) / 2;
    CentralCost cost = new CentralCost(rules);
    cost.add(sample.stream().filter(saved -> saved.seq() < middleSeq).toList());
    long taughtBytes = cost.flush();
    cost.add(sample.stream().filter(saved -> saved.seq() >= middleSeq).toList());
    return (cost.flush() - taughtBytes) / (double) Math.max(1, untilSeq - middleSeq);
  }
}
