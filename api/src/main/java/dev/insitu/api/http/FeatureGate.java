package dev.insitu.api.http;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Message;

/** Refuses a call that needs a higher feature level than the cluster has. */
public final class FeatureGate {
  private FeatureGate() {}

  /**
   * Refuses any call while the node has no catalog, or one of a level that is about to be raised.
   */
  public static void requireReady(Message.Catalog catalog) {
    if (catalog.version() == 0) {
      throw Problem.unavailable("this node has yet to learn the cluster's feature level");
    } else if (!catalog.level().allows(FeatureLevel.LOWEST)) {
      throw Problem.unavailable(
          "the cluster is going from feature level %d to %d"
              .formatted(catalog.level().number(), FeatureLevel.LOWEST.number()));
    }
  }

  /** The feature is named in the plural, such as "lists". */
  public static void require(Message.Catalog catalog, FeatureLevel needed, String feature) {
    requireReady(catalog);
    if (!catalog.level().allows(needed)) {
      throw Problem.conflict(
              "%s need feature level %d, and the cluster is at %d. Upgrade every node to %s or later, and run 'insitu upgrade'"
                  .formatted(
                      feature, needed.number(), catalog.level().number(), needed.firstBuild()))
          .with("level", catalog.level().number())
          .with("needed_level", needed.number());
    }
  }
}
