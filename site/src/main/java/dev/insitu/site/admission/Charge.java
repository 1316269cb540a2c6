package dev.insitu.site.admission;

import dev.insitu.rules.KeyedHash;

/**
 * A load that one member has admitted. It goes into the site's log, so that a source gains nothing
 * by turning to another member.
 *
 * @param source see {@link #sourceOf}
 */
public record Charge(long source, Load load) {
  private static final long TOKEN_BITS = -1L << 40;

  /**
   * A hash of the name, whose upper bits depend only on the token that follows its last '@'. A name
   * without one stands for a token too.
   */
  static long sourceOf(String name) {
    long token = KeyedHash.shared(name.substring(name.lastIndexOf('@') + 1));
    return (token & TOKEN_BITS) | (KeyedHash.shared(name) & ~TOKEN_BITS);
  }

  static long tokenOf(long source) {
    return source & TOKEN_BITS;
  }
}
