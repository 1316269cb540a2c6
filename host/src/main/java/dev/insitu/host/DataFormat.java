package dev.insitu.host;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.ShardSecret;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version of everything in a node's data folder. It is checked before anything else reads or
 * writes there, so a folder of an unknown version is left exactly as it was.
 *
 * <p>The version is the highest {@link FeatureLevel} that the node has seen its cluster at. So an
 * older build takes the folder until the level is raised, and refuses it afterwards.
 */
public final class DataFormat {
  private static final Logger LOG = LoggerFactory.getLogger(DataFormat.class);

  private static final String MARKER = "format";

  /** The first format had no marker. */
  private static final String UNMARKED = "1";

  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  private DataFormat() {}

  /** Marks a new folder, and refuses one that another format has written. */
  public static void claim(Path folder) throws IOException {
    Path marker = folder.resolve(MARKER);
    if (Files.exists(marker)) {
      levelOf(folder);
    } else if (Files.exists(folder.resolve("log"))) {
      require(folder, UNMARKED);
    } else {
      mark(folder, MARKER, Integer.toString(FeatureLevel.OLDEST.number()));
    }
    closeToOthers(folder);
  }

  /** Notes that the folder holds data of this level. The mark never falls. */
  public static void raise(Path folder, FeatureLevel level) throws IOException {
    if (!levelOf(folder).allows(level)) {
      mark(folder, MARKER, Integer.toString(level.number()));
      LOG.info(
          "The data is now of format {}, which needs build {} or later",
          level.number(),
          level.firstBuild());
    }
  }

  /** Of a folder that has been claimed. */
  public static FeatureLevel levelOf(Path folder) throws IOException {
    return require(
        folder, Files.readString(folder.resolve(MARKER), StandardCharsets.ISO_8859_1).strip());
  }

  /** The alert log files keys by their shards, so it is of no use under another secret. */
  public static void claimSharding(Path folder, ShardSecret secret) throws IOException {
    Path marker = folder.resolve("sharding");
    String own = Long.toHexString(secret.fingerprint());
    if (!Files.exists(marker)) {
      boolean used = Files.exists(folder.resolve("log")) || Files.exists(folder.resolve("alerts"));
      if (used && !secret.equals(ShardSecret.NONE)) {
        throw new IOException(
            marker
                + " is missing, so nothing shows that this data was written under the deployment file's shardSecret. Put back the whole folder.");
      }
      mark(folder, "sharding", own);
    } else if (!Files.readString(marker, StandardCharsets.ISO_8859_1).strip().equals(own)) {
      throw new IOException(
          folder
              + " was written under another shardSecret than the deployment file has now."
              + " Put the earlier shardSecret back. If it was never changed, "
              + marker
              + " is damaged: copy that file from another coordinator.");
    }
  }

  /** The logs count time in beats, so under another length they would be misread. */
  public static void claimBeat(Path folder, int beatMs) throws IOException {
    claimSetting(folder, "beat", "beatMs", beatMs);
  }

  /** The logs hold allowances that were cut into so many shares. */
  public static void claimShares(Path folder, int shares) throws IOException {
    claimSetting(folder, "shares", "roster.shares", shares);
  }

  private static void claimSetting(Path folder, String file, String setting, int value)
      throws IOException {
    Path marker = folder.resolve(file);
    if (!Files.exists(marker)) {
      mark(folder, file, Integer.toString(value));
      return;
    }
    String found = Files.readString(marker, StandardCharsets.ISO_8859_1).strip();
    if (!found.equals(Integer.toString(value))) {
      throw new IOException(
          ("%s was written with a %s of %s, and the deployment file now has %d. Put the earlier"
                  + " value back. If the cluster never had that one, delete %s.")
              .formatted(folder, setting, found, value, marker));
    }
  }

  /** Replaces a small file in one step, which outlives a power loss. */
  public static void mark(Path folder, String name, String content) throws IOException {
    Path draft = Files.createDirectories(folder).resolve(name + ".new");
    Files.writeString(draft, content + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(draft, folder.resolve(name), ATOMIC_MOVE);
    try (FileChannel entries = FileChannel.open(folder, READ)) {
      entries.force(true);
    }
  }

  /** The files hold events, so only the node's user may reach them, whatever its umask is. */
  private static void closeToOthers(Path folder) {
    try {
      if (!OWNER_ONLY.containsAll(Files.getPosixFilePermissions(folder))) {
        Files.setPosixFilePermissions(folder, OWNER_ONLY);
      }
    } catch (IOException | UnsupportedOperationException notOurs) {
      LOG.warn("Other users may be able to read {}, as this one can't change its mode", folder);
    }
  }

  private static FeatureLevel require(Path folder, String found) throws IOException {
    for (FeatureLevel level : FeatureLevel.values()) {
      if (found.equals(Integer.toString(level.number()))) {
        return level;
      }
    }
    throw new IOException(
        ("%s holds data of format %s, and this build reads formats %d to %d. Nothing in it was"
                + " changed. Run the build that wrote it, or move it away to start empty.")
            .formatted(folder, found, FeatureLevel.OLDEST.number(), FeatureLevel.NEWEST.number()));
  }
}
