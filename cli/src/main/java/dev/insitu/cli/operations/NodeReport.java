package dev.insitu.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A coordinator's answer about all nodes, and what follows from it for an operator. */
record NodeReport(String seenBy, List<Node> nodes) {
  private static final String SILENT =
      "it is down or cut off; if it runs, its /ready and its log say what is wrong";

  record Node(String name, String role, String group, String state, String detail, String note) {
    boolean isReady() {
      return state.equals("ready");
    }

    boolean isWell() {
      return isReady() && detail.isEmpty();
    }
  }

  /** Prefers a coordinator that is ready, as one that is cut off would call all others silent. */
  static NodeReport fetch(Nodes coordinators) throws IOException, InterruptedException {
    List<String> asked = new ArrayList<>();
    while (true) {
      JsonNode answer = coordinators.get("/v1/nodes");
      NodeReport report = Output.JSON.treeToValue(answer, NodeReport.class);
      if (report.isFromReadyNode() || asked.contains(report.seenBy)) {
        return report;
      }
      asked.add(report.seenBy);
      coordinators.preferNext();
    }
  }

  boolean isFromReadyNode() {
    return nodes.stream().anyMatch(node -> node.name.equals(seenBy) && node.isReady());
  }

  boolean isWell() {
    return nodes.stream().allMatch(Node::isWell);
  }

  /** Such as 2/3, for the members of a site that are ready. */
  String readyIn(String site) {
    List<Node> members = groups().getOrDefault("site " + site, List.of());
    return members.stream().filter(Node::isReady).count() + "/" + members.size();
  }

  void print(Output output) {
    output.line(
        "%d of %d nodes are ready, as %s sees it."
            .formatted(nodes.stream().filter(Node::isReady).count(), nodes.size(), seenBy));
    for (Node node : nodes) {
      if (node.isReady() && !node.note.isEmpty()) {
        output.line("%s is ready, and %s.".formatted(node.name, node.note));
      }
    }
    if (isWell()) {
      return;
    }
    List<List<String>> rows = new ArrayList<>(List.of(List.of("NODE", "OF", "STATE", "WHY")));
    for (Node node : nodes) {
      if (!node.isWell()) {
        String why = node.state.equals("no_answer") ? SILENT : node.detail;
        rows.add(List.of(node.name, node.group, node.state.replace('_', ' '), why));
      }
    }
    output.line("");
    output.table(rows);
    output.line("");
    groups().values().forEach(members -> printConsequence(members, output));
  }

  private static void printConsequence(List<Node> members, Output output) {
    Node first = members.get(0);
    boolean isSite = first.role.equals("site");
    List<String> out = members.stream().filter(it -> !it.isReady()).map(Node::name).toList();
    if (out.isEmpty()) {
      return;
    }
    String consequence;
    if (out.size() < members.size()) {
      consequence =
          isSite
              ? "The site %s may not survive another failure.".formatted(first.group)
              : "The coordinators may not survive another failure.";
    } else if (!isSite) {
      consequence = "No alerts are raised.";
    } else if (members.stream().allMatch(it -> it.state.equals("no_answer"))) {
      consequence = "The site %s is cut off, or down.".formatted(first.group);
    } else {
      consequence = "The site %s saves nothing.".formatted(first.group);
    }
    List<String> silent =
        members.stream().filter(it -> it.state.equals("no_answer")).map(Node::name).toList();
    output.line(
        consequence + (silent.isEmpty() ? "" : " Bring back " + String.join(", ", silent) + "."));
  }

  private Map<String, List<Node>> groups() {
    return nodes.stream()
        .collect(
            Collectors.groupingBy(
                node -> node.role + " " + node.group, LinkedHashMap::new, Collectors.toList()));
  }
}
