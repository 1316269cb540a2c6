package dev.insitu.protocol.codec;

/**
 * A later build may be able to read these bytes. A replica that skipped them would differ from one
 * that runs that build, so it must stop.
 */
public final class UnknownFormatException extends WireException {
  public UnknownFormatException(String what) {
    super("this build does not know " + what + "; run the version that the other nodes have");
  }
}
