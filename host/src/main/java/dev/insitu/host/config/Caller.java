package dev.insitu.host.config;

import java.util.Set;

/**
 * Who has sent a request.
 *
 * @param token the id of the token, which is no secret. It is empty after a sign-in by OpenID
 *     Connect.
 */
public record Caller(String user, String token, Set<Right> rights) {
  /** The caller of a route that needs no token. */
  public static final Caller NOBODY = new Caller("", "", Set.of());
}
