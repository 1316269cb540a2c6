/**
 * A small HTTP server on Netty, with bounded connections, bodies and patience. It checks a token
 * and finds a {@link Route} before it keeps any of a body. The routes themselves are in {@code
 * api}.
 */
package dev.insitu.node.http;
