package dev.insitu.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The version of this build, as Maven gave it. */
public final class Build {
  public static final String VERSION = read();

  private Build() {}

  private static String read() {
    try (InputStream file = Objects.requireNonNull(Build.class.getResourceAsStream("version"))) {
      return new String(file.readAllBytes(), UTF_8).strip();
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }
}
