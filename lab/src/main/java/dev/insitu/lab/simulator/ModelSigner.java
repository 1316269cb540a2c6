package dev.insitu.lab.simulator;

import dev.insitu.coordinator.gateway.CatalogSigner;
import dev.insitu.protocol.message.Message;
import java.util.HashSet;
import java.util.Set;

/** Stands in for the coordinators' keys: a catalog is genuine if one of them has sent it out. */
final class ModelSigner implements CatalogSigner {
  private final Set<Message.Catalog> signed = new HashSet<>();

  @Override
  public Message.Catalog sign(Message.Catalog catalog) {
    signed.add(catalog);
    return catalog;
  }

  @Override
  public boolean isGenuine(Message.Catalog catalog) {
    return signed.contains(catalog);
  }
}
