package dev.insitu.coordinator.gateway;

import dev.insitu.protocol.catalog.CatalogDelta;
import dev.insitu.protocol.message.Message;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The catalogs that sites have lately named, so that a site is sent only the texts that it lacks.
 */
final class RecentCatalogs {
  private static final int CAPACITY = 16;

  /** By version, the least recently used first. */
  private final Map<Long, Message.Catalog> catalogs = new LinkedHashMap<>(CAPACITY, 0.75f, true);

  void remember(Message.Catalog catalog) {
    if (catalogs.put(catalog.version(), catalog) == null && catalogs.size() > CAPACITY) {
      catalogs.remove(catalogs.keySet().iterator().next());
    }
  }

  /** The message that brings a site from its version to the latest catalog. */
  Message.Catalog update(long siteVersion, Message.Catalog latest) {
    return CatalogDelta.of(latest, catalogs.getOrDefault(siteVersion, Message.Catalog.NONE));
  }
}
