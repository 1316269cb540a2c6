package dev.insitu.server.runtime;

import dev.insitu.host.Build;
import dev.insitu.host.DataFormat;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.proto.NodeBuild;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the cluster's feature level into the mark of the data folder. */
final class LevelWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(LevelWatcher.class);

  private final Path data;
  private volatile FeatureLevel level = FeatureLevel.OLDEST;
  private boolean failing;

  LevelWatcher(Path data) {
    this.data = data;
  }

  /**
   * It may wait for the disk. The mark comes a moment after the first entry of a new level, but an
   * older build stops at that entry anyway.
   */
  void follow(FeatureLevel latest) {
    if (latest == level) {
      return;
    }
    try {
      DataFormat.raise(data, latest);
      level = latest;
      failing = false;
    } catch (IOException failure) {
      if (!failing) {
        LOG.warn("The data folder can't be marked with its format yet: {}", failure.getMessage());
      }
      failing = true;
    }
  }

  /** Any thread may ask. */
  NodeBuild build() {
    return NodeBuild.newBuilder()
        .setVersion(Build.VERSION)
        .setNewestLevel(FeatureLevel.NEWEST.number())
        .setLevel(level.number())
        .build();
  }
}
