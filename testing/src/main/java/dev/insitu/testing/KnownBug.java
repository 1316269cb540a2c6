package dev.insitu.testing;

/**
 * The failure of the one assertion that an open bug breaks. A test that is marked
 * {@code @ExpectedToFail(withExceptions = KnownBug.class)} still fails the build if any of its
 * other assertions fails, so the open bug can't hide a worse one.
 */
public final class KnownBug extends RuntimeException {
  private static final long serialVersionUID = 1;

  private KnownBug(AssertionError failure) {
    super(failure);
  }

  /** Runs the assertion that the bug breaks. Call it last, as it ends the test. */
  public static void breaks(Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError failure) {
      throw new KnownBug(failure);
    }
  }
}
