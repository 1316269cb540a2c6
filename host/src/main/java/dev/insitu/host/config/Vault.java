package dev.insitu.host.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The secrets that stay with the operator, and that no machine of the cluster needs. */
public record Vault(Path folder) {
  public Path tokenFile(Right right) {
    return folder.resolve(right.word() + ".token");
  }

  /** The file of a token that is good only at one site. */
  public Path tokenFile(String site, Right right) {
    return folder.resolve("sites").resolve(site).resolve(right.word() + ".token");
  }

  /** Makes a token for each right and keeps it. Nodes get only digests, unless it is a trial. */
  Tokens newTokens(boolean trial) throws IOException {
    String main = newToken(tokenFile(Right.ADMINISTER));
    return Tokens.of(trial ? main : Tokens.digestOf(main))
        .with(Right.INGEST, Tokens.digestOf(newToken(tokenFile(Right.INGEST))))
        .with(Right.READ, Tokens.digestOf(newToken(tokenFile(Right.READ))));
  }

  /** Makes and keeps a site's own token for each right, and adds them to the others. */
  Tokens withNewTokens(String site, Tokens others) throws IOException {
    Tokens tokens = others.keeping(other -> !other.equals(site));
    for (Right right : Right.DEPLOYED) {
      tokens = tokens.with(site, right, Tokens.digestOf(newToken(tokenFile(site, right))));
    }
    return tokens;
  }

  private static String newToken(Path file) throws IOException {
    String token = Secrets.newToken();
    Secrets.write(file, token + "\n");
    return token;
  }

  void newAuthority(Path certificate) throws IOException {
    new Authority(certificate).keepKey(keyOf(certificate));
  }

  Authority authority(Path certificate) throws IOException {
    if (!Files.exists(keyOf(certificate))) {
      throw new IllegalArgumentException(
          "a new certificate needs the key that 'deploy' left in " + keyOf(certificate));
    }
    return new Authority(certificate, keyOf(certificate));
  }

  private Path keyOf(Path certificate) {
    return folder.resolve(certificate.getFileName().toString().replace(".pem", "") + ".key");
  }
}
