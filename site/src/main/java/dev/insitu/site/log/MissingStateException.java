package dev.insitu.site.log;

/**
 * A checkpoint names something that this member does not hold. The member must neither answer nor
 * lead until it has replayed the log from another member's copy of the archives.
 */
public final class MissingStateException extends RuntimeException {
  MissingStateException(String what) {
    super("this member lacks " + what + ", which its leader held");
  }
}
