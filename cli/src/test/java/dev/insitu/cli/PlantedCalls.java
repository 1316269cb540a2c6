package dev.insitu.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Sends made-up calls to a cluster, dated so that the last has just happened. */
record PlantedCalls(TestCluster cluster) {
  private static final String HEADER = "time,site,caller,callee,duration,premium,abroad\n";

  /** Three calls that match premium_roaming with 91.2%. */
  void fraud(String caller, String callee) throws IOException {
    calls(
        caller,
        callee,
        "0,s0,%s,%s,900,0.97,true",
        "95000,s1,%s,%s,840,0.95,true",
        "160000,s2,%s,%s,910,0.99,true");
  }

  /** Each row has a place for the caller and one for the callee. */
  void calls(String caller, String callee, String... rows) throws IOException {
    rows(Stream.of(rows).map(row -> row.formatted(caller, callee)));
  }

  void rows(Stream<String> rows) throws IOException {
    String text = HEADER + rows.collect(joining("\n"));
    cluster.run("send", "--end-now", "--stream", "calls", cluster.file("planted.csv", text));
  }

  /** Waits for so many records of a key, and gives them. */
  List<JsonNode> recordsOf(String key, int count) throws Exception {
    TestCluster.await(() -> cluster.run("alerts", "--key", key, "--json").lines().size() >= count);
    return cluster.run("alerts", "--key", key, "--json").lines();
  }
}
