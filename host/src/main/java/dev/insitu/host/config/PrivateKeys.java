package dev.insitu.host.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMException;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** Reads every file that holds a private key. */
public final class PrivateKeys {
  private PrivateKeys() {}

  /** The file's first key, in PKCS #8, PKCS #1 or SEC 1 form. */
  public static PrivateKey read(Path file) throws IOException {
    try (PEMParser parser =
        new PEMParser(Files.newBufferedReader(file, StandardCharsets.ISO_8859_1))) {
      for (Object next = parser.readObject(); next != null; next = parser.readObject()) {
        if ((next instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : next)
            instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        }
      }
    } catch (IllegalArgumentException | IllegalStateException | PEMException damaged) {
      throw new IOException(file + " holds no key: " + damaged.getMessage(), damaged);
    }
    throw new IOException(file + " holds no key in PEM form, or only one with a password");
  }
}
