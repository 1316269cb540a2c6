package dev.insitu.protocol.message;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import java.util.List;

/**
 * The measure in which a gateway grants room for reports, and in which a site spends it. A credit
 * stands for about {@link #HEAP_BYTES} at the coordinators. A report without statements is free.
 */
public final class Credits {
  public static final int HEAP_BYTES = 256;
  public static final long UNLIMITED = Long.MAX_VALUE;

  private static final int TO_OPEN_A_KEY = 6;
  private static final int LINE_BYTES = 64;

  private Credits() {}

  public static long of(List<Statement> statements) {
    long credits = 0;
    String lastKey = null;
    for (Statement statement : statements) {
      credits += 1 + LineBytes.of(statement) / LINE_BYTES;
      Statement.OfKey ofKey = statement.ofKey();
      if (ofKey != null && !ofKey.key().equals(lastKey)) {
        lastKey = ofKey.key();
        credits += isFirstClaim(statement) ? 0 : TO_OPEN_A_KEY;
      }
    }
    return credits;
  }

  /** Few of those open their key, and a cold start or a snapshot brings millions. */
  public static boolean isFirstClaim(Statement statement) {
    return statement instanceof Statement.Claim claim
        && claim.level() > WeightLevel.NONE
        && claim.level() <= Lane.STANDARD_CLAIM;
  }
}
