package dev.insitu.host.config;

import dev.insitu.protocol.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the deployment file, so that machines and coordinators can change without a restart of
 * their peers.
 */
final class FileAddressBook implements AddressBook {
  private static final Logger LOG = LoggerFactory.getLogger(FileAddressBook.class);

  private final Path file;
  private final Path nodeFile;
  private final Map<String, Endpoints> addresses = new HashMap<>();
  private volatile Map<String, Instant> certifiedFrom = Map.of();
  private Topology topology;
  private FileTime readVersion;
  private String loggedTrouble = "";

  /** The node's own file may give other addresses for some peers, and is read again too. */
  FileAddressBook(Path file, FileTime version, Deployment deployment, Path nodeFile)
      throws IOException {
    this.file = file;
    this.nodeFile = nodeFile;
    this.readVersion = version;
    this.topology = deployment.topology();
    readAddresses(deployment);
  }

  @Override
  public synchronized Endpoints of(String node) {
    refresh();
    return Objects.requireNonNull(addresses.get(node));
  }

  @Override
  public synchronized Optional<Topology> topology() {
    refresh();
    return Optional.of(topology);
  }

  @Override
  public Instant certifiedFrom(String node) {
    return certifiedFrom.getOrDefault(node, Instant.MIN);
  }

  private void readAddresses(Deployment deployment) throws IOException {
    certifiedFrom = deployment.certifiedFrom();
    Map<String, Endpoints> later = new HashMap<>(deployment.addresses());
    Setting.read(nodeFile)
        .find("dial")
        .map(Setting::fields)
        .orElse(Map.of())
        .forEach(
            (peer, detour) -> {
              if (deployment.mayHaveRemoved(peer)) {
                LOG.warn(
                    "{} says where to dial {}, which is not in the deployment", nodeFile, peer);
              } else {
                later.put(peer, deployment.listed(peer, detour).overriddenBy(detour));
              }
            });
    addresses.putAll(later);
  }

  /** It tries until it succeeds, since a cure such as {@code chown} leaves the version as it is. */
  private void refresh() {
    try {
      FileTime version = Files.getLastModifiedTime(file);
      if (!version.equals(readVersion)) {
        Deployment deployment = Deployment.read(file);
        readAddresses(deployment);
        topology = deployment.topology();
        readVersion = version;
        LOG.info("Read the addresses in {} again", file);
      }
      loggedTrouble = "";
    } catch (ConfigException mistake) {
      logOnce(String.valueOf(mistake.getMessage()));
    } catch (IOException unreadable) {
      logOnce(file + " or " + nodeFile + " can't be read: " + unreadable);
    }
  }

  private void logOnce(String trouble) {
    if (!trouble.equals(loggedTrouble)) {
      loggedTrouble = trouble;
      LOG.warn("Keeping the known addresses: {}", trouble);
    }
  }
}
