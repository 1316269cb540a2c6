package dev.insitu.host.config;

import dev.insitu.rules.RuleException;
import java.nio.file.Path;

/** A mistake in a file that a person wrote, with its place and a hint on how to mend it. */
public final class ConfigException extends RuntimeException {
  public ConfigException(Path file, int line, int column, String reason, String hint) {
    super("%s:%d:%d: %s%n  hint: %s".formatted(file, line, column, reason, hint));
  }

  /** Places a mistake in the text of a rule in the file that the text came from. */
  public ConfigException(Path file, RuleException mistake) {
    this(file, mistake.line(), mistake.column(), mistake.reason(), mistake.hint());
  }
}
