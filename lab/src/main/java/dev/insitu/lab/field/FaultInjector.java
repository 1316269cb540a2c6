package dev.insitu.lab.field;

import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.client.Metrics;
import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One machine's part in an outage. Each machine that may hold a victim asks the same nodes for
 * their roles, and so comes to the same choice.
 */
record FaultInjector(Host host, long startMs, Outage outage, Client client, Journal journal)
    implements Crew.Job {
  /** The victim is chosen before anyone dies, or its successor might be taken for it. */
  private static final long AIM_MS = 2_000;

  private record Candidate(LocalNode node, Metrics metrics) {}

  @Override
  public void run() throws IOException, InterruptedException {
    List<LocalNode> group =
        outage.site().isEmpty()
            ? host.fleet().coordinators()
            : host.fleet().members().stream()
                .filter(it -> outage.site().equals(it.site()))
                .toList();
    if (Collections.disjoint(group, host.nodes())) {
      return;
    }
    Clock.sleepUntil(startMs + outage.atMs() - AIM_MS);
    List<LocalNode> victims =
        choose(ask(group)).map(Candidate::node).filter(host.nodes()::contains).toList();
    Launcher launcher = new Launcher(host);
    Clock.sleepUntil(startMs + outage.atMs());
    for (LocalNode victim : victims) {
      if (outage.pause()) {
        launcher.signal(victim, "STOP");
      } else {
        launcher.kill(victim);
      }
      journal.note("%s: %s at %d s".formatted(outage.kind(), victim.name(), outage.atMs() / 1000));
    }
    Clock.sleepUntil(startMs + outage.untilMs());
    for (LocalNode victim : victims) {
      if (outage.pause()) {
        launcher.signal(victim, "CONT");
      } else {
        launcher.start(victim);
      }
    }
  }

  private List<Candidate> ask(List<LocalNode> group) throws InterruptedException {
    List<Candidate> candidates = new ArrayList<>();
    for (LocalNode node : group) {
      try {
        candidates.add(new Candidate(node, Metrics.of(client, node)));
      } catch (IOException stillDown) {
        journal.count("nodes that were down when a victim was chosen", 1);
      }
    }
    return candidates;
  }

  private Stream<Candidate> choose(List<Candidate> all) {
    Predicate<Candidate> leads = it -> it.metrics().leads();
    Predicate<Candidate> isActive = it -> it.metrics().isActiveCoordinator();
    return switch (outage.victim()) {
      case SITE_LEADER, LOG_LEADER -> all.stream().filter(leads).limit(1);
      case SITE_FOLLOWER -> all.stream().filter(leads.negate()).limit(1);
      case ACTIVE_FIRST -> all.stream().filter(isActive).limit(1);
      case ACTIVE_LAST -> all.stream().filter(isActive).reduce((earlier, later) -> later).stream();
      case ACTIVE_LOCATION -> all.stream().filter(isActive);
      case STANDBY -> all.stream().filter(isActive.negate()).limit(1);
    };
  }
}
