package dev.insitu.transport;

import dev.insitu.coordinator.gateway.CatalogSigner;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Message;
import java.util.function.Supplier;

/** Gives catalogs {@link CoordinatorSignatures}. */
public final class CertifiedCatalogs implements CatalogSigner {
  private static final String PURPOSE = "Insitu catalog";

  private final Supplier<CoordinatorSignatures> signatures;

  public CertifiedCatalogs(Supplier<CoordinatorSignatures> signatures) {
    this.signatures = signatures;
  }

  @Override
  public long authority() {
    return signatures.get().authority();
  }

  @Override
  public Message.Catalog sign(Message.Catalog catalog) {
    return catalog.signed(signatures.get().sign(contentOf(catalog)));
  }

  @Override
  public boolean isGenuine(Message.Catalog catalog) {
    return signatures.get().isGenuine(contentOf(catalog), catalog.signature());
  }

  private static byte[] contentOf(Message.Catalog catalog) {
    ByteWriter content = new ByteWriter();
    content.writeString(PURPOSE);
    Plain.writeCatalog(content, catalog.signed(""));
    return content.toByteArray();
  }
}
