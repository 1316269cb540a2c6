package dev.insitu.cli;

import static dev.insitu.cli.Caller.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.host.config.Deployment;
import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.Endpoints;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.reference.Match;
import dev.insitu.server.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Follows the operations guide under load. Each machine is an address of the loopback network. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class SiteChangesTest {
  private static final int CALLS_PER_BATCH = 20;
  private static final long BATCH_EVERY_MS = 100;

  /** The rule's window, and time for the last alerts that hold a leaving site's events. */
  private static final long DRAIN_MS = 8_000;

  /** With teams of two, a site's gateway depends on its seat. */
  private static final String HOSTS =
      """
      site s0 @1 @2 @3
      site s1 @1 @2 @3
      team west @4 @5
      team east @6 @7
      """;

  private final String network = "127.77." + ProcessHandle.current().pid() % 250 + ".";
  private final Map<String, Node> nodes = new HashMap<>();
  private final Map<String, Caller> busySites = new ConcurrentHashMap<>();
  private final Calls calls = new Calls();
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private DeploymentFolder folder;

  @AfterEach
  void stop() {
    thread.shutdownNow();
    nodes.values().forEach(Node::close);
  }

  @Test
  @Timeout(600)
  void everyMatchIsAlertedOnceAsSitesAndCoordinatorsJoinLeaveAndRestart(@TempDir Path root)
      throws Exception {
    folder = new DeploymentFolder(root);
    Path rules = Files.writeString(root.resolve("given.sql"), Calls.RULES);
    Path hosts = Files.writeString(root.resolve("hosts"), HOSTS.replace("@", network));
    insitu("deploy", "--insecure", "--dir", root, "--rules", rules, hosts);

    for (String name : deployment().addresses().keySet()) {
      start(name);
    }
    busySites.put("s0", any(members("s0")));
    busySites.put("s1", any(members("s1")));
    Future<?> load = thread.submit(this::call);
    await(() -> !any(List.of("c0")).alerts().isEmpty());

    List<String> coordinators = exchangeCoordinator(root);

    insitu("site", "add", "--dir", root, "s2", network + 1, network + 2, network + 3);
    for (String name : members("s2")) {
      start(name);
    }
    restart(coordinators);
    busySites.put("s2", any(members("s2")));
    await(() -> any(coordinators).alerts().toString().contains("\"s2\""));

    Caller leaving = busySites.remove("s0");
    Thread.sleep(DRAIN_MS);
    await(() -> !any(coordinators).get("/v1/rules").contains("pending"));
    insitu("site", "remove", "--dir", root, "s0");
    restart(coordinators);
    Map<String, List<JsonNode>> saved = new HashMap<>(Map.of("s0", leaving.events()));
    members("s0").forEach(name -> nodes.remove(name).close());

    restart(members("s1"));
    busySites.clear();
    load.get();
    saved.put("s1", any(members("s1")).events());
    saved.put("s2", any(members("s2")).events());
    assertThat(saved.values().stream().mapToInt(List::size).sum()).isEqualTo(calls.made());
    List<Match> matches = Calls.matches(saved);
    await(() -> any(coordinators).alerts().size() > matches.size());
    Map<Boolean, List<JsonNode>> byIsGap =
        any(coordinators).alerts().stream()
            .collect(Collectors.partitioningBy(it -> it.get("type").asText().equals("gap")));
    Calls.assertAlertedOnce(matches, byIsGap.get(false));
    assertThat(byIsGap.get(true)).map(gap -> gap.get("site").asText()).containsExactly("s0");
    assertThat(any(coordinators).get("/v1/rules")).doesNotContain("s0");
    System.err.printf("%d events, %d alerts%n", calls.made(), matches.size());
  }

  /** Adds c4 and removes c3, and returns the coordinators. No other node is restarted. */
  private List<String> exchangeCoordinator(Path root) throws Exception {
    insitu("coordinator", "add", "--dir", root, "east", network + 8);
    start("c4");
    any(List.of("c4")).get("/ready");
    assertThat(
            Insitu.commandLine().execute("coordinator", "remove", "--dir", root.toString(), "c3"))
        .isNotZero();
    insitu("coordinator", "drain", "--dir", root, "c3");
    await(() -> any(List.of("c0")).get("/v1/nodes").contains("drained"));
    insitu("coordinator", "remove", "--dir", root, "c3");
    await(nodes.get("c3").end()::isDone);
    nodes.remove("c3").close();
    return deployment().topology().coordinators();
  }

  private Void call() throws InterruptedException {
    while (!busySites.isEmpty()) {
      for (Caller site : busySites.values()) {
        site.save(
            Stream.generate(calls::next).limit(CALLS_PER_BATCH).collect(Collectors.joining("\n")));
      }
      Thread.sleep(BATCH_EVERY_MS);
    }
    return null;
  }

  private void restart(List<String> names) throws Exception {
    for (String name : names) {
      assertThat(nodes.get(name).end()).isNotDone();
      nodes.get(name).close();
      start(name);
      any(List.of(name)).get("/ready");
    }
  }

  private void start(String name) throws Exception {
    Endpoints own = deployment().addresses().get(name);
    folder.reroute(name, own, Map.of());
    nodes.put(name, Node.start(NodeConfig.read(folder.nodeFile(name))));
  }

  private Caller any(List<String> names) throws Exception {
    Deployment deployment = deployment();
    return new Caller(
        deployment.tokens().main(),
        names.stream().map(deployment.addresses()::get).map(folder::url).toList());
  }

  private Deployment deployment() throws Exception {
    return Deployment.read(folder.deploymentFile());
  }

  private static List<String> members(String site) {
    return List.of(site + "a", site + "b", site + "c");
  }

  private static void insitu(Object... arguments) {
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    assertThat(Insitu.commandLine().execute(words)).isZero();
  }
}
