package dev.insitu.host.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.protocol.cluster.Shards;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  @TempDir Path root;
  private DeploymentFolder folder;

  @BeforeEach
  void deploy() throws IOException {
    HostList hosts =
        hosts("site s0 a b c  # a comment\n\nsite s1 b c d\nteam west w w\nteam east e");
    Path rules = Files.writeString(root.resolve("my.sql"), "");
    folder = new DeploymentFolder(root.resolve("out"));
    folder.create(rules, Plan.EVEN, hosts.topology(250, 0), hosts.addresses());
  }

  @Test
  void readsWhatWasDeployedWhereverItIsCopied() throws IOException {
    DeploymentFolder moved = new DeploymentFolder(Files.move(folder.root(), root.resolve("moved")));
    NodeConfig config = NodeConfig.read(moved.nodeFile("s1a"));

    assertThat(config.data()).isEqualTo(moved.data("s1a"));
    assertThat(config.plan()).isEqualTo(Plan.EVEN);
    assertThat(config.topology().beatMs()).isEqualTo(250);
    assertThat(config.topology().coordinators()).containsExactly("c0", "c1", "c2");
    assertThat(config.group().members()).containsExactly("s1a", "s1b", "s1c");
    assertThat(config.listen()).isEqualTo(Endpoints.startingAt("0.0.0.0", 7403));
    assertThat(config.peers().of("c1")).isEqualTo(Endpoints.startingAt("w", 7403));
    assertThat(config.toString()).doesNotContain(config.tokens().main());
  }

  @Test
  void aNodesOwnAddressesPrevail() throws IOException {
    Endpoints listen = Endpoints.startingAt("127.0.0.1", 100);
    Endpoints detour = Endpoints.startingAt("proxy", 200);
    folder.reroute("s0a", listen, Map.of("c0", detour));
    NodeConfig config = NodeConfig.read(folder.nodeFile("s0a"));
    assertThat(List.of(config.listen(), config.peers().of("c0"))).containsExactly(listen, detour);
  }

  @ParameterizedTest
  @CsvSource({"s1a", "c3"})
  void aDetourToANodeThatWasRemovedHarmsNothing(String peer) throws IOException {
    Path file = folder.deploymentFile();
    folder.save(
        Deployment.read(file).withCoordinator("c3", "west", Endpoints.startingAt("x", 7403)));
    folder.reroute(
        "s0b",
        Endpoints.startingAt("127.0.0.1", 100),
        Map.of(peer, Endpoints.startingAt("proxy", 200)));
    NodeConfig running = NodeConfig.read(folder.nodeFile("s0b"));
    Deployment before = Deployment.read(file);
    Deployment after =
        peer.equals("c3")
            ? before.draining(peer).withoutCoordinator(peer)
            : before.withoutSite("s1");
    folder.save(after.replacing("a", "n"));
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));

    assertThat(running.peers().of("s0a")).isEqualTo(Endpoints.startingAt("n", 7400));
    assertThat(NodeConfig.read(folder.nodeFile("s0b")).topology()).isEqualTo(after.topology());
  }

  @Test
  void aRunningNodeFollowsAReplacementAndIgnoresABrokenFile() throws IOException {
    NodeConfig config = NodeConfig.read(folder.nodeFile("s0b"));
    Path file = folder.deploymentFile();
    folder.save(Deployment.read(file).replacing("a", "d"));
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    assertThat(config.peers().of("s0a")).isEqualTo(Endpoints.startingAt("d", 7403));

    Files.writeString(file, "{");
    assertThat(config.peers().of("s0a")).isEqualTo(Endpoints.startingAt("d", 7403));
  }

  @ParameterizedTest
  @CsvSource({"a", "d"})
  void aReplacementEndsTheCertificatesOfItsMachineAlone(String newHost) throws IOException {
    NodeConfig peer = NodeConfig.read(folder.nodeFile("c0"));
    TlsFiles tls = NodeConfig.read(folder.nodeFile("s0a")).tls();
    for (String oldHost : List.of("a", newHost)) {
      String oldKey = Files.readString(tls.key());
      Instant old = Authority.dateOf(tls.certificate());
      folder.replace(oldHost, newHost);
      Files.setLastModifiedTime(folder.deploymentFile(), FileTime.from(old));
      peer.peers().topology();

      assertThat(Files.readString(tls.key())).isNotEqualTo(oldKey);
      assertThat(peer.peers().certifiedFrom("s0a"))
          .isAfter(old)
          .isEqualTo(Authority.dateOf(tls.certificate()));
      assertThat(peer.peers().certifiedFrom("s0b")).isEqualTo(Instant.MIN);
    }
  }

  @Test
  void aSitesOwnTokensAreGoodNowhereElse() throws IOException {
    Deployment grown =
        Deployment.read(folder.deploymentFile()).withSite("s9", List.of("n", "o", "p"));
    folder.save(folder.withNewTokens("s9", grown));
    for (Right right : Right.DEPLOYED) {
      String own = Files.readString(folder.vault().tokenFile("s0", right)).strip();
      String general = Files.readString(folder.vault().tokenFile(right)).strip();

      assertThat(rightsAt("s0b", own)).contains(right).isEqualTo(rightsAt("s0b", general));
      assertThat(rightsAt("s1a", own)).isEmpty();
      assertThat(rightsAt("c0", own)).isEmpty();
      assertThat(Files.readString(folder.deploymentFile())).doesNotContain(own);
    }
  }

  @Test
  void keysThatWereChosenToShareAShardAreSpreadByTheClustersSecret() throws IOException {
    List<String> chosen =
        IntStream.range(0, 100_000)
            .mapToObj(n -> "+385" + n)
            .filter(key -> Shards.of(key) == 0)
            .toList();
    ShardSecret secret = NodeConfig.read(folder.nodeFile("s0a")).shardSecret();
    Deployment first = Deployment.read(folder.deploymentFile());
    folder.create(first.rules(), first.plan(), first.topology(), first.addresses());
    folder.save(folder.replace("a", "d").withoutSite("s1"));
    assertThat(NodeConfig.read(folder.nodeFile("c0")).shardSecret()).isEqualTo(secret);

    Shards.useSecret(secret);
    try {
      assertThat(chosen.stream().map(Shards::of).distinct()).hasSizeGreaterThan(Shards.COUNT - 4);
    } finally {
      Shards.useSecret(ShardSecret.NONE);
    }
  }

  private Set<Right> rightsAt(String node, String token) throws IOException {
    return NodeConfig.read(folder.nodeFile(node))
        .tokens()
        .identify(token)
        .orElse(Caller.NOBODY)
        .rights();
  }

  /** A folder in its place can't be read even by the superuser. */
  @Test
  void aFileThatCouldNotBeReadIsReadLaterAlthoughItsTimeIsTheSame() throws IOException {
    NodeConfig config = NodeConfig.read(folder.nodeFile("s0b"));
    Path file = folder.deploymentFile();
    Deployment later = Deployment.read(file).replacing("a", "d");
    Files.delete(file);
    Files.setLastModifiedTime(Files.createDirectory(file), FileTime.fromMillis(1000));
    assertThat(config.peers().of("s0a")).isEqualTo(Endpoints.startingAt("a", 7400));

    Files.delete(file);
    folder.save(later);
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    assertThat(config.peers().of("s0a")).isEqualTo(Endpoints.startingAt("d", 7403));
  }

  @Test
  void sitesComeAndGoWithoutChangingTheShareOrGatewayOfAnother() throws IOException {
    Deployment before = Deployment.read(folder.deploymentFile());
    folder.save(before.withSite("s2", List.of("a", "b", "c")).withoutSite("s0"));
    Deployment after = Deployment.read(folder.deploymentFile());
    assertThat(after.topology().roster()).isEqualTo(new Roster(List.of("s0", "s1", "s2"), 2));
    assertThat(after.topology().roster().hasShare("s2")).isFalse();
    assertThat(after.topology().peersOf("s1a")).isEqualTo(before.topology().peersOf("s1a"));
    assertThatThrownBy(() -> after.withSite("s0", List.of("a", "b", "c")))
        .hasMessageContaining("once was");
  }

  @Test
  void aReplacementKeepsASitesMembersApart() {
    assertThatThrownBy(() -> Deployment.read(folder.deploymentFile()).replacing("a", "b"))
        .hasMessage("b already has a member of s0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          node   | "data" :     | "date" :          | 4:3  | unknown setting 'date'   | choose from
          node   | "s0a",       | "s9z",            | 2:3  | no node 's9z'            | member
          node   | "s0a",       | 7,                | 2:3  | 'name' must be text      | quotes
          node   | "s0a",       | "s0a"             | 3:3  | not JSON                 | commas
          node   | "data" :     | "name" :          | 4:3  | 'name' is given twice    | remove
          node   | s0a.key      | lost.key          | 6:3  | can't read               | relative
          node   | {            | {"dial":{"x":{}}, | 1:10 | no node 'x'              | member
          node   | }            | } 1               | 7:3  | text after the end       | remove
          node   | {            | {"webhook":{},    | 1:2  | a site has no alerts     | move
          node   | {            | {"kafka":{},      | 1:2  | lacks 'client'           | add
          shared | "even"       | "odd"             | 3:3  | unknown plan 'odd'       | adaptive
          shared | : 250        | : 0               | 6:3  | 'beatMs' is out of range | from 10
          shared | "token"      | // "token"        | 1:1  | lacks 'token'            | add
          shared | a:7401       | a                 | 12:7 | 'a' is not an address    | host:port
          shared | "s0b"        | "s0a"             | 15:7 | 's0a' is taken           | another
          shared | "s0b"        | "S 0"             | 15:7 | is not a name            | letter
          """)
  void pointsAtAMistake(
      String which, String right, String wrong, String place, String reason, String hint)
      throws IOException {
    Path file = which.equals("node") ? folder.nodeFile("s0a") : folder.deploymentFile();
    Files.writeString(file, Files.readString(file).replace(right, wrong));
    assertThatThrownBy(() -> NodeConfig.read(folder.nodeFile("s0a")))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(file + ":" + place + ": ")
        .hasMessageContainingAll(reason, hint);
  }

  @Test
  void kafkasPasswordsAreSecrets() {
    String json =
        """
        {"type": "kafka-alerts", "topic": "t", "client": {"bootstrap.servers": "kafka:9092",
         "ssl.key.password": "of the key",
         "sasl.jaas.config": "M required password=\\"of the login\\" clientSecret=unquoted;"}}
        """;

    assertThat(ConnectorSettings.parse("copy", json.getBytes(UTF_8)).secrets())
        .containsExactlyInAnyOrder("of the key", "of the login", "unquoted");
  }

  @Test
  void aSecretThatLacksItsQuotationMarksIsNotQuoted() {
    assertThatThrownBy(() -> ConnectorSettings.parse("desk", "{\"token\": Staple}".getBytes(UTF_8)))
        .hasMessageContaining("not JSON")
        .hasMessageNotContaining("Staple");
  }

  @ParameterizedTest
  @CsvSource({
    "site s0 a b, 1:1, three machines",
    "site s0 a b a, 1:13, fail together",
    "team w a;team w b, 2:6, taken",
    "site s0 a b c, 1:1, needs a site and a team"
  })
  void pointsAtAMistakeInAHostList(String lines, String place, String reason) {
    assertThatThrownBy(() -> hosts(lines.replace(';', '\n')))
        .hasMessageContainingAll("hosts:" + place + ": ", reason);
  }

  private HostList hosts(String text) throws IOException {
    return new HostList(Files.writeString(root.resolve("hosts"), text));
  }
}
