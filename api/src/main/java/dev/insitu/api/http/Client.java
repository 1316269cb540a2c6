package dev.insitu.api.http;

/**
 * Whom a request is charged to. A client can make up any number of sources, so shares go to tokens
 * first, and only within a token to its addresses and sources.
 *
 * @param token empty if the request has shown no valid one
 */
record Client(String token, String address, String source) {
  @Override
  public String toString() {
    return source + "@" + address;
  }
}
