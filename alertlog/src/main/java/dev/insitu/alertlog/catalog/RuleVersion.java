package dev.insitu.alertlog.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.rules.Rule;
import java.util.zip.CRC32C;

/** A version of a rule, which answers for the windows that end from {@code fromMs} on. */
public record RuleVersion(Rule rule, int version, long fromMs) {
  RuleVersion from(long otherMs) {
    return new RuleVersion(rule, version, otherMs);
  }

  /** The entity tag of a version, with its quotes. A restored log may use a number again. */
  public static String tag(int version, String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(UTF_8));
    return "\"" + version + "-" + Long.toHexString(checksum.getValue()) + "\"";
  }
}
