package dev.insitu.coordinator.gateway;

import dev.insitu.protocol.message.Message;

/**
 * Lets coordinators recognize their own catalogs. A site hands its catalog back when the alert log
 * has lost it, and without this any member could dictate the cluster's rules.
 */
public interface CatalogSigner {
  /** For a cluster that never loses its log: it signs nothing, and believes nothing. */
  CatalogSigner NONE =
      new CatalogSigner() {
        @Override
        public Message.Catalog sign(Message.Catalog catalog) {
          return catalog;
        }

        @Override
        public boolean isGenuine(Message.Catalog catalog) {
          return false;
        }
      };

  /** The same catalog with this coordinator's signature. */
  Message.Catalog sign(Message.Catalog catalog);

  /** Stands for the authority that certifies this coordinator's signatures, or is 0. */
  default long authority() {
    return 0;
  }

  /** Whether some coordinator of this cluster has signed exactly this catalog. */
  boolean isGenuine(Message.Catalog catalog);
}
