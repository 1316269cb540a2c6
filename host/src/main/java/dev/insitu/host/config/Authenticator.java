package dev.insitu.host.config;

import java.util.Optional;

/** Tells whose a bearer token is. */
@FunctionalInterface
public interface Authenticator {
  /** Empty for a token that is not known. It never blocks, and may throw a more telling refusal. */
  Optional<Caller> identify(String token);

  /** The same for a request from this address, which pays for a check that is costly. */
  default Optional<Caller> identify(String token, String address) {
    return identify(token);
  }

  /** How many bytes a request's headers may have, so that they hold any token that is taken. */
  default int mostHeaderBytes() {
    return 8 << 10;
  }
}
