package dev.insitu.host.config;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Digests of tokens, idempotency keys and bodies. */
public final class Digests {
  private Digests() {}

  /** The SHA-256 of the parts, one after the other. */
  public static byte[] sha256(byte[]... parts) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      for (byte[] part : parts) {
        digest.update(part);
      }
      return digest.digest();
    } catch (NoSuchAlgorithmException inEveryJava) {
      throw new IllegalStateException(inEveryJava);
    }
  }
}
