package dev.insitu.node.config;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Topology;
import dev.insitu.protocol.Topology.Group;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Writes the files of a whole cluster. A machine needs the three shared ones at the top, and the
 * folders of its own nodes. All paths in them are relative, so they can be copied anywhere.
 */
public record DeploymentFolder(Path root) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String DEPLOYMENT = "deployment.json";
  private static final String RULES = "rules.sql";
  private static final String AUTHORITY = "authority.pem";
  private static final String DATA = "data";

  public Path deploymentFile() {
    return root.resolve(DEPLOYMENT);
  }

  public Path nodeFolder(String node) {
    return root.resolve("nodes").resolve(node);
  }

  public Path nodeFile(String node) {
    return nodeFolder(node).resolve("node.json");
  }

  public Path data(String node) {
    return nodeFolder(node).resolve(DATA);
  }

  /** Writes every file, with a new token and new certificates. */
  public Deployment create(
      Path rules, Plan plan, Topology topology, Map<String, Endpoints> addresses)
      throws IOException {
    Authority authority = new Authority(root.resolve(AUTHORITY));
    Files.write(root.resolve(RULES), Files.readAllBytes(rules));
    for (String node : addresses.keySet()) {
      TlsFiles tls = authority.issue(node, nodeFolder(node));
      ObjectNode settings =
          JSON.createObjectNode()
              .put("name", node)
              .put("deployment", "../../" + DEPLOYMENT)
              .put("data", DATA)
              .put("certificate", tls.certificate().getFileName().toString())
              .put("key", tls.key().getFileName().toString());
      write(nodeFile(node), settings);
    }
    String token = Secrets.newToken();
    Deployment deployment =
        new Deployment(
            root.resolve(RULES), plan, token, root.resolve(AUTHORITY), topology, addresses);
    save(deployment);
    return deployment;
  }

  /** Replaces the shared file. */
  public void save(Deployment deployment) throws IOException {
    ObjectNode settings =
        JSON.createObjectNode()
            .put("rules", relative(deployment.rules()))
            .put("plan", deployment.plan().name().toLowerCase(Locale.ROOT))
            .put("token", deployment.token())
            .put("authority", relative(deployment.authority()))
            .put("beatMs", deployment.topology().beatMs());
    describe(deployment.topology().sites(), deployment, settings.putArray("sites"));
    describe(deployment.topology().teams(), deployment, settings.putArray("teams"));
    write(deploymentFile(), settings);
  }

  /** Has a node bind exactly these addresses, and reach some of its peers by a detour. */
  public void reroute(String node, Endpoints listen, Map<String, Endpoints> detours)
      throws IOException {
    ObjectNode settings = (ObjectNode) JSON.readTree(nodeFile(node).toFile());
    describe(listen, settings.putObject("listen"));
    ObjectNode dial = settings.putObject("dial");
    detours.forEach((peer, detour) -> describe(detour, dial.putObject(peer)));
    write(nodeFile(node), settings);
  }

  private String relative(Path file) {
    return root.toAbsolutePath().normalize().relativize(file.toAbsolutePath()).toString();
  }

  private static void describe(List<Group> groups, Deployment deployment, ArrayNode into) {
    for (Group group : groups) {
      ArrayNode members = into.addObject().put("name", group.name()).putArray("members");
      for (String member : group.members()) {
        describe(deployment.addresses().get(member), members.addObject().put("name", member));
      }
    }
  }

  private static void describe(Endpoints endpoints, ObjectNode into) {
    into.put("http", endpoints.http().toString())
        .put("link", endpoints.link().toString())
        .put("replication", endpoints.replication().toString());
  }

  private static void write(Path file, ObjectNode settings) throws IOException {
    Secrets.write(file, settings.toPrettyString() + "\n");
  }
}
