package dev.insitu.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.host.Folders;
import dev.insitu.lab.bench.FaultPlan.Aim;
import dev.insitu.lab.bench.FaultPlan.Harm;
import dev.insitu.lab.client.Answers;
import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.client.Metrics;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Carries out a {@link FaultPlan}, and writes each fault and the status answers into the history.
 */
final class Saboteur {
  private static final long DISK_AGE_MS = 2_000;
  private static final long REST_MS = 3_000;
  private static final long REST_AFTER_CUT_MS = 6_000;
  private static final long PROBE_GAP_MS = 250;
  private static final long AIMING_LIMIT_MS = 60_000;

  private final LocalCluster cluster;
  private final Client client;
  private final History history;
  private final Meter meter;
  private final FaultPlan plan;
  private final Random random;

  Saboteur(
      LocalCluster cluster,
      Client client,
      History history,
      Meter meter,
      FaultPlan plan,
      long seed) {
    this.cluster = cluster;
    this.client = client;
    this.history = history;
    this.meter = meter;
    this.plan = plan;
    this.random = new Random(seed);
  }

  /** Runs the plan's trials, or else starts new ones until this time. Returns their number. */
  int run(long untilMs, Consumer<String> progress) throws IOException, InterruptedException {
    int done = 0;
    for (; plan.trials() > 0 ? done < plan.trials() : Clock.nowMs() < untilMs; done++) {
      Harm harm = plan.harms().get(done % plan.harms().size());
      String victim = harm == Harm.CUT ? pick(client.sites()) : aim().name();
      String deed = harm.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      progress.accept("fault %d at %d: %s %s".formatted(done + 1, Clock.nowMs(), deed, victim));
      if (harm == Harm.CUT) {
        cut(victim);
      } else {
        harm(cluster.node(victim), harm);
      }
    }
    return done;
  }

  private void cut(String site) throws IOException, InterruptedException {
    long fromMs = Clock.nowMs();
    cluster.cut(site);
    try {
      probeFor(plan.outageMs());
    } finally {
      history.fault(new Fault(Fault.Kind.SITE_CUT, site, fromMs, Clock.nowMs()));
      cluster.heal(site);
    }
    probeFor(REST_AFTER_CUT_MS);
  }

  private void harm(LocalNode node, Harm harm) throws IOException, InterruptedException {
    meter.read(node);
    long fromMs = Clock.nowMs();
    if (harm == Harm.PAUSE) {
      whilePaused(node, () -> Thread.sleep(plan.outageMs()));
    } else {
      crash(node, harm);
    }
    cluster.awaitReady(node.name());
    history.fault(
        node.site() == null
            ? new Fault(Fault.Kind.COORDINATOR, "", fromMs, Clock.nowMs())
            : new Fault(Fault.Kind.SITE_MACHINE, node.site(), fromMs, Clock.nowMs()));
    probeFor(REST_MS);
  }

  private void crash(LocalNode node, Harm harm) throws IOException, InterruptedException {
    Path disk = Path.of(node.data());
    Path oldDisk = Path.of(node.data() + ".old");
    if (harm == Harm.OLD_DISK) {
      whilePaused(node, () -> Folders.copy(disk, oldDisk));
      Thread.sleep(DISK_AGE_MS);
    }
    cluster.kill(node.name());
    Thread.sleep(plan.outageMs());
    if (harm != Harm.KILL) {
      Folders.delete(disk);
    }
    if (harm == Harm.OLD_DISK) {
      Files.move(oldDisk, disk);
    }
    cluster.start(node.name());
  }

  private void whilePaused(LocalNode node, Crew.Job job) throws IOException, InterruptedException {
    cluster.pause(node.name());
    try {
      job.run();
    } finally {
      cluster.resume(node.name());
    }
  }

  private LocalNode aim() throws IOException, InterruptedException {
    boolean atSite = plan.aim() == Aim.ANY ? random.nextBoolean() : plan.aim() == Aim.SITE_LEADER;
    List<LocalNode> group =
        (atSite ? client.site(pick(client.sites())) : client.coordinators()).members;
    if (plan.aim() == Aim.ANY) {
      return pick(group);
    }
    for (long limitMs = Clock.nowMs() + AIMING_LIMIT_MS; Clock.nowMs() < limitMs; ) {
      for (LocalNode node : group) {
        Metrics metrics = Metrics.of(client, node);
        if (plan.aim() == Aim.ACTIVE_COORDINATOR
            ? metrics.isActiveCoordinator()
            : metrics.leads()) {
          return node;
        }
      }
      Thread.sleep(PROBE_GAP_MS);
    }
    throw new IOException("for a minute, no node has been the " + plan.aim());
  }

  private void probeFor(long spanMs) throws IOException, InterruptedException {
    List<LocalNode> coordinators = client.coordinators().members;
    long untilMs = Clock.nowMs() + spanMs;
    for (int turn = 0; Clock.nowMs() < untilMs; turn++) {
      try {
        probe(coordinators.get(turn % coordinators.size()));
      } catch (Client.Refused refused) {
        throw refused;
      } catch (IOException unanswered) {
        // Giving no answer breaks no promise.
      }
      Thread.sleep(PROBE_GAP_MS);
    }
  }

  private void probe(LocalNode coordinator) throws IOException, InterruptedException {
    long askedMs = Clock.nowMs();
    JsonNode rules = client.get(coordinator, "/v1/rules").path("rules");
    long answeredMs = Clock.nowMs();
    for (JsonNode rule : rules) {
      boolean pending = rule.path("status").asText().equals("pending");
      List<String> unreachable = Answers.names(rule.path("unreachable"));
      history.ruleStatus(rule.path("name").asText(), pending, unreachable, askedMs, answeredMs);
    }
    String rule = rules.path(0).path("name").asText();
    JsonNode silentKey = client.get(coordinator, "/v1/rules/" + rule + "/keys/0");
    history.keyStatus(rule, "0", Answers.keyStatus(silentKey), answeredMs, Clock.nowMs(), 0);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
