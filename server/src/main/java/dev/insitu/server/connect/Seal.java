package dev.insitu.server.connect;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Hides bytes from all who lack the secret, and shows whether they were changed. */
final class Seal {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecretKey key;

  Seal(byte[] secret) {
    key = new SecretKeySpec(secret, "AES");
  }

  ByteString close(ByteString plain) {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return ByteString.copyFrom(nonce).concat(run(Cipher.ENCRYPT_MODE, nonce, plain).orElseThrow());
  }

  /** It is empty unless this key has closed exactly these bytes. */
  Optional<ByteString> open(ByteString sealed) {
    return sealed.size() < NONCE_BYTES + TAG_BYTES
        ? Optional.empty()
        : run(
            Cipher.DECRYPT_MODE,
            sealed.substring(0, NONCE_BYTES).toByteArray(),
            sealed.substring(NONCE_BYTES));
  }

  private Optional<ByteString> run(int mode, byte[] nonce, ByteString input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      return Optional.of(ByteString.copyFrom(cipher.doFinal(input.toByteArray())));
    } catch (AEADBadTagException foreign) {
      return Optional.empty();
    } catch (GeneralSecurityException unsupported) {
      throw new IllegalStateException("this Java lacks AES", unsupported);
    }
  }
}
