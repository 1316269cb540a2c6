package dev.insitu.cli;

import dev.insitu.cli.client.Query;
import picocli.CommandLine.Option;

/** The {@code --shadow} option, for any command about rules or alerts to mix in. */
public final class ShadowOption {
  // Lets a version be watched before it can bar anybody. It is off because a shadow's alerts reach
  // no connector. Turn it on to try a change on live traffic. See journal/shadows.md.
  @Option(
      names = "--shadow",
      description =
          "For a shadow, which runs beside the version in force and whose alerts reach no connector.")
  private boolean shadow;

  public boolean isOn() {
    return shadow;
  }

  public Query query() {
    return Query.NONE.with("shadow", shadow ? true : null);
  }
}
