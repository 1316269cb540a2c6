package dev.insitu.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Tokens, and the files that hold tokens or keys. */
public final class Secrets {
  private Secrets() {}

  public static String newToken() {
    byte[] bytes = new byte[16];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Replaces a file in one step with one that, like any temporary file, only its owner reads. */
  public static void write(Path file, String content) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
    Path draft = Files.writeString(Files.createTempFile(folder, ".draft", ""), content);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
