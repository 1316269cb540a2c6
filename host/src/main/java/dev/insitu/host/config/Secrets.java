package dev.insitu.host.config;

import dev.insitu.protocol.cluster.ShardSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Tokens, and the files that hold tokens or keys. */
public final class Secrets {
  /** Tells a named token from others, even at a node that has yet to hear of it. */
  public static final String NAMED_PREFIX = "insitu-";

  private Secrets() {}

  public static String newNamedToken() {
    return NAMED_PREFIX + newToken();
  }

  public static String newToken() {
    byte[] bytes = new byte[16];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  static ShardSecret newShardSecret() {
    SecureRandom random = new SecureRandom();
    return new ShardSecret(random.nextLong(), random.nextLong());
  }

  static ShardSecret readShardSecret(Setting setting) {
    String digits = setting.text();
    if (!digits.matches("[0-9a-f]{32}")) {
      throw setting.mistake("this is not a secret", "write what 'openssl rand -hex 16' prints");
    }
    return new ShardSecret(
        HexFormat.fromHexDigitsToLong(digits, 0, 16),
        HexFormat.fromHexDigitsToLong(digits, 16, 32));
  }

  static String digitsOf(ShardSecret secret) {
    return HexFormat.of().toHexDigits(secret.low()) + HexFormat.of().toHexDigits(secret.high());
  }

  /** Replaces a file in one step with one that, like any temporary file, only its owner reads. */
  public static void write(Path file, String content) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
    Path draft = Files.writeString(Files.createTempFile(folder, ".draft", ""), content);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
