package dev.insitu.cli.events;

/** Tells two versions of one file from two files that have a row or two in common by chance. */
final class Likeness {
  /** So many equal rows are no chance, however long the files are. */
  static final int TELLING_ROWS = 10;

  private Likeness() {}

  static boolean isTelling(long sharedRows, long ofRows) {
    return sharedRows >= TELLING_ROWS || (sharedRows > 1 && 2 * sharedRows > ofRows);
  }
}
