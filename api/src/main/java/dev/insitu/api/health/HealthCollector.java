package dev.insitu.api.health;

import dev.insitu.api.http.Problem;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.NodeStatus;
import dev.insitu.protocol.proto.NodeBuild;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Asks every node of the cluster how it is, and answers such questions. It sends nothing unless a
 * client asks, and needs neither the log nor an active team, so it works when those don't. A site's
 * members are asked through the asker's own team first, and through all teams if they are silent.
 * All calls must come from the core thread.
 */
public final class HealthCollector {
  /** How long each of the two attempts waits. It allows for two wide-area round trips. */
  public static final long ATTEMPT_MS = 1_000;

  private static final int MOST_WAITING = 256;
  private static final int LONGEST_DETAIL = 600;

  /** The nodes of one site, or all coordinators. */
  public record Group(String name, String role, List<NodeStatus> nodes) {}

  /** The cluster as one coordinator sees it. */
  public record Report(String seenBy, List<Group> groups) {}

  private record Question(String asker, String node) {}

  private final String self;
  private final Supplier<Topology> topology;
  private final Network network;
  private final Supplier<NodeStatus> ownStatus;

  /** Clients that ask at the same time share one round. */
  private final List<CompletableFuture<Report>> waiting = new ArrayList<>();

  private final Map<String, NodeStatus> answers = new HashMap<>();

  /** The ids of the questions that it has passed on. Other answers could fill any node's line. */
  private final Map<Question, Long> passedOn = new HashMap<>();

  private List<String> asked = List.of();
  private long roundId;
  private long attemptEndsMs;
  private boolean retried;

  public HealthCollector(
      String self, Supplier<Topology> topology, Network network, Supplier<NodeStatus> ownStatus) {
    this.self = self;
    this.topology = topology;
    this.network = network;
    this.ownStatus = ownStatus;
  }

  /** Only a coordinator can ask. The time is of the monotonic clock. */
  public CompletableFuture<Report> ask(long nowMs) {
    if (waiting.size() >= MOST_WAITING) {
      throw Problem.overloaded("too many clients are asking about the nodes");
    }
    CompletableFuture<Report> report = new CompletableFuture<>();
    waiting.add(report);
    if (waiting.size() == 1) {
      roundId++;
      retried = false;
      asked =
          Stream.concat(topology.get().teams().stream(), topology.get().sites().stream())
              .flatMap(group -> group.members().stream())
              .toList();
      answers.clear();
      answers.put(self, ownStatus.get());
      attempt(topology.get().teamOf(self).members(), nowMs);
    }
    return report;
  }

  public void poll(long nowMs) {
    if (waiting.isEmpty()) {
      return;
    }
    if (answers.size() == asked.size() || (retried && nowMs >= attemptEndsMs)) {
      finish();
    } else if (nowMs >= attemptEndsMs) {
      retried = true;
      attempt(topology.get().coordinators(), nowMs);
    }
  }

  /** Sees every message, and returns whether this one was about health. */
  public boolean receive(String from, Message message) {
    if (message instanceof Message.HealthQuery query) {
      if (query.node().equals(self)) {
        network.send(
            from, new Message.HealthAnswer(query.id(), query.asker(), shortened(ownStatus.get())));
      } else if (isCoordinator(from)) {
        passedOn.put(new Question(query.asker(), query.node()), query.id());
        passOn(query.node(), query);
      }
      return true;
    }
    if (!(message instanceof Message.HealthAnswer answer)) {
      return false;
    }
    String node = answer.status().node();
    if (from.equals(node) || isCoordinator(from)) {
      NodeStatus status = shortened(answer.status());
      if (answer.asker().equals(self)) {
        if (answer.id() == roundId && asked.contains(node)) {
          answers.put(node, status);
        }
      } else if (passedOn.remove(new Question(answer.asker(), node), answer.id())) {
        passOn(answer.asker(), new Message.HealthAnswer(answer.id(), answer.asker(), status));
      }
    }
    return true;
  }

  /** Asks each node that has not answered, by way of those of the coordinators that reach it. */
  private void attempt(List<String> coordinators, long nowMs) {
    attemptEndsMs = nowMs + ATTEMPT_MS;
    for (String via : coordinators) {
      for (String node : topology.get().peersOf(via)) {
        if (!answers.containsKey(node) && (via.equals(self) || !isCoordinator(node))) {
          network.send(via.equals(self) ? node : via, new Message.HealthQuery(roundId, self, node));
        }
      }
    }
  }

  private void finish() {
    List<Group> groups = new ArrayList<>();
    groups.add(group("coordinators", "coordinator", topology.get().coordinators()));
    topology.get().sites().forEach(site -> groups.add(group(site.name(), "site", site.members())));
    List<CompletableFuture<Report>> clients = List.copyOf(waiting);
    waiting.clear();
    clients.forEach(client -> client.complete(new Report(self, groups)));
  }

  private Group group(String name, String role, List<String> members) {
    List<NodeStatus> nodes =
        members.stream()
            .map(it -> answers.getOrDefault(it, new NodeStatus(it, NodeStatus.State.NO_ANSWER, "")))
            .toList();
    return new Group(name, role, nodes.stream().map(it -> checkConnectors(it, nodes)).toList());
  }

  /** Only a group's leader runs connectors, and it can't know of those that it lacks. */
  private static NodeStatus checkConnectors(NodeStatus status, List<NodeStatus> group) {
    if (!status.build().hasConnectors() || !status.detail().isEmpty()) {
      return status;
    }
    List<Integer> own = status.build().getConnectors().getHashesList();
    for (NodeStatus other : group) {
      if (!own.containsAll(other.build().getConnectors().getHashesList())) {
        String detail =
            "it lacks a connector that %s has, which stops while this node leads"
                .formatted(other.node());
        return new NodeStatus(status.node(), status.state(), detail, status.note(), status.build());
      }
    }
    return status;
  }

  private static NodeStatus shortened(NodeStatus status) {
    return new NodeStatus(
        status.node(),
        status.state(),
        shortened(status.detail()),
        shortened(status.note()),
        shortened(status.build()));
  }

  private static NodeBuild shortened(NodeBuild build) {
    return build.getSerializedSize() <= LONGEST_DETAIL ? build : NodeBuild.getDefaultInstance();
  }

  private static String shortened(String text) {
    return text.substring(0, Math.min(LONGEST_DETAIL, text.length()));
  }

  private void passOn(String node, Message message) {
    if (topology.get().peersOf(self).contains(node)) {
      network.send(node, message);
    }
  }

  private boolean isCoordinator(String node) {
    return Topology.indexOf(topology.get().teams(), node) >= 0;
  }
}
