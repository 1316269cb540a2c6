package dev.insitu.rules;

/** A mistake in the text of a rule, with its place and a hint on how to mend it. */
public final class RuleException extends RuntimeException {
  private final int line;
  private final int column;
  private final String reason;
  private final String hint;
  private boolean tooCostly;

  public RuleException(int line, int column, String reason, String hint) {
    super("line %d, column %d: %s (%s)".formatted(line, column, reason, hint));
    this.line = line;
    this.column = column;
    this.reason = reason;
    this.hint = hint;
  }

  /** Marks a rule that is well formed, but can't be evaluated in bounded time. */
  public RuleException asTooCostly() {
    tooCostly = true;
    return this;
  }

  public boolean isTooCostly() {
    return tooCostly;
  }

  public int line() {
    return line;
  }

  public int column() {
    return column;
  }

  public String reason() {
    return reason;
  }

  public String hint() {
    return hint;
  }
}
