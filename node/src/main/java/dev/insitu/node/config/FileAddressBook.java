package dev.insitu.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the deployment file, so that a machine can be replaced without restarting its peers. */
final class FileAddressBook implements AddressBook {
  private static final Logger LOG = LoggerFactory.getLogger(FileAddressBook.class);

  private final Path file;
  private final Map<String, Setting> overrides;
  private final Map<String, Endpoints> addresses;
  private FileTime readVersion;

  FileAddressBook(
      Path file, FileTime version, Deployment deployment, Map<String, Setting> overrides) {
    this.file = file;
    this.readVersion = version;
    this.addresses = new HashMap<>(deployment.addresses());
    this.overrides = overrides;
  }

  @Override
  public synchronized Endpoints of(String node) {
    refresh();
    Endpoints listed = Objects.requireNonNull(addresses.get(node));
    return overrides.containsKey(node) ? listed.overriddenBy(overrides.get(node)) : listed;
  }

  private void refresh() {
    try {
      FileTime version = Files.getLastModifiedTime(file);
      if (!version.equals(readVersion)) {
        readVersion = version;
        addresses.putAll(Deployment.read(file).addresses());
        LOG.info("Read the addresses in {} again", file);
      }
    } catch (ConfigException mistake) {
      LOG.warn("Keeping the known addresses: {}", mistake.getMessage());
    } catch (IOException unreadable) {
      LOG.debug("Keeping the known addresses, as {} can't be read", file);
    }
  }
}
