package dev.insitu.lab.field;

import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.util.Collections;
import java.util.List;

/**
 * One machine's part in an outage. Each machine that may hold a victim asks the same nodes for
 * their roles, and so comes to the same choice.
 */
record FaultInjector(Host host, long startMs, Outage outage, Client client, Journal journal)
    implements Crew.Job {
  /** The victim is chosen before anyone dies, or its successor might be taken for it. */
  private static final long AIM_MS = 2_000;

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
        outage
            .chooseAmong(
                group,
                client,
                down -> journal.count("nodes that were down when a victim was chosen", 1))
            .stream()
            .filter(host.nodes()::contains)
            .toList();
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
}
