package dev.insitu.cli.client;

import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import dev.insitu.cli.Rereadable;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which cluster to speak to, for any command to mix in. */
public final class Target {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The folder of a cluster on this machine; or set INSITU_DIR.")
  private @Nullable Path givenFolder;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "In place of --dir, the nodes to try in turn; or set INSITU_URL.")
  private @Nullable List<String> givenUrls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Holds the token for --url; or set INSITU_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      defaultValue = "${env:INSITU_AUTHORITY}",
      description = "The certificate to trust for https; or set INSITU_AUTHORITY.")
  private @Nullable Path authority;

  private @Nullable String tokenOfFile;
  private final Map<String, String> environment;

  Target() {
    this(System.getenv());
  }

  public Target(Map<String, String> environment) {
    this.environment = environment;
  }

  /** Whether one folder tells the addresses of all sites. */
  public boolean isLocal() {
    return folder() != null;
  }

  /**
   * An option prevails over the environment, or a change meant for one cluster would hit another.
   */
  private @Nullable Path folder() {
    if (givenFolder != null && givenUrls != null) {
      throw new IllegalArgumentException("give --dir or --url, but not both");
    }
    String fallback = environment.get("INSITU_DIR");
    return givenFolder == null && givenUrls == null && fallback != null
        ? Path.of(fallback)
        : givenFolder;
  }

  private List<String> urls() {
    String fallback = environment.getOrDefault("INSITU_URL", "");
    return givenUrls != null
        ? givenUrls
        : fallback.isEmpty() ? List.of() : List.of(fallback.split(","));
  }

  /** The cluster's folder, or else the addresses that were given. */
  public String describe() {
    Path folder = folder();
    return folder == null
        ? urls().stream().sorted().toList().toString()
        : folder.toAbsolutePath().normalize().toString();
  }

  /** Whether an option names a cluster. The environment does not count. */
  public boolean isGiven() {
    return givenFolder != null || givenUrls != null;
  }

  /** Every node of a local cluster; else those given. */
  public Nodes allNodes() throws IOException {
    Path folder = folder();
    if (folder == null) {
      return coordinators();
    }
    LocalCluster cluster = LocalCluster.at(folder);
    return new Nodes(
        cluster.nodes().stream().map(LocalNode::url).toList(), cluster.token(), authority());
  }

  public Nodes coordinators() throws IOException {
    return nodesOf(null);
  }

  /** One node of a local cluster; else those given. */
  public Nodes node(String name) throws IOException {
    Path folder = folder();
    if (folder == null) {
      return nodesOf(null);
    }
    LocalCluster cluster = LocalCluster.at(folder);
    LocalNode node =
        cluster.nodes().stream()
            .filter(it -> it.name().equals(name))
            .findAny()
            .orElseThrow(() -> new IllegalArgumentException("the cluster has no node " + name));
    return new Nodes(List.of(node.url()), cluster.token(), authority());
  }

  /** The members of a site of a local cluster, or for null its coordinators; else those given. */
  public Nodes nodesOf(@Nullable String site) throws IOException {
    Path folder = folder();
    if (folder != null) {
      LocalCluster cluster = LocalCluster.at(folder);
      List<LocalNode> nodes = cluster.nodes();
      List<String> members =
          nodes.stream().filter(it -> Objects.equals(it.site(), site)).map(LocalNode::url).toList();
      if (members.isEmpty()) {
        throw new IllegalArgumentException(
            "the cluster has no site '%s'; it has %s"
                .formatted(
                    site,
                    nodes.stream()
                        .map(LocalNode::site)
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList()));
      }
      return new Nodes(members, cluster.token(), authority());
    }
    List<String> urls = checkedUrls();
    String given = tokenFile != null ? tokenIn(tokenFile) : environment.get("INSITU_TOKEN");
    return given == null ? signedIn() : new Nodes(urls, given.strip(), authority());
  }

  /** A file is read anew each time, which a pipe can't be. */
  private synchronized String tokenIn(Path file) throws IOException {
    if (tokenOfFile == null || Files.isRegularFile(file)) {
      tokenOfFile = Files.readString(file);
    }
    return tokenOfFile;
  }

  private synchronized @Nullable Path authority() throws IOException {
    authority = authority == null ? null : Rereadable.of(authority);
    return authority;
  }

  /** The nodes given, for a call that needs no token. */
  public Nodes anonymous() throws IOException {
    return new Nodes(checkedUrls(), "", authority());
  }

  /**
   * Begins a session with what the provider has granted, and gives the nodes as its user calls
   * them.
   */
  public Nodes signIn(URI tokenEndpoint, String clientId, AuthorizationGrant grant)
      throws IOException {
    Session.begin(checkedUrls(), environment, tokenEndpoint, clientId, grant);
    return signedIn();
  }

  public void signOut() throws IOException {
    Session.end(checkedUrls(), environment);
  }

  private Nodes signedIn() throws IOException {
    Session session =
        Session.find(checkedUrls(), environment)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "--url needs a token, in INSITU_TOKEN or --token-file, or else 'insitu login'"));
    return new Nodes(checkedUrls(), session::token, authority());
  }

  private List<String> checkedUrls() {
    if (urls().isEmpty()) {
      throw new IllegalArgumentException("say which cluster is meant, with --dir or --url");
    }
    for (String url : urls()) {
      if (!url.matches("https?://.+")) {
        throw new IllegalArgumentException(url + " must begin with http:// or https://");
      }
    }
    return urls().stream().map(url -> url.replaceFirst("/$", "")).toList();
  }
}
