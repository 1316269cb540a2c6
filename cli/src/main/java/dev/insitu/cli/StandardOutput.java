package dev.insitu.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells whether a command's results have reached their destination. */
final class StandardOutput {
  /** The bits of a file's mode that give its type, and their value for a pipe. */
  private static final int S_IFMT = 0xF000;

  private static final int S_IFIFO = 0x1000;

  private StandardOutput() {}

  /**
   * A pipe fails only once its reader wants no more, as after {@code | head}. That loses nothing.
   */
  static boolean hasLostResults() {
    return System.out.checkError() && !isPipe();
  }

  private static boolean isPipe() {
    try {
      return ((int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & S_IFMT) == S_IFIFO;
    } catch (IOException | UnsupportedOperationException unknown) {
      return false;
    }
  }
}
