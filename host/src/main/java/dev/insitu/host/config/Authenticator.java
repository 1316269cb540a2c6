package dev.insitu.host.config;

import java.util.Optional;

/** Tells whose a bearer token is. */
@FunctionalInterface
public interface Authenticator {
  /** Empty for a token that is not known. It never blocks, and may throw a more telling refusal. */
  Optional<Caller> identify(String token);
}
