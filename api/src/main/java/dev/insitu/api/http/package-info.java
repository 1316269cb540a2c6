/**
 * A small HTTP server on Netty. It checks a token and finds a {@link Route} before it keeps any of
 * a body. When connections or memory run short, it takes them from the client that has most or has
 * stalled, and does not refuse whoever comes next: see {@link ConnectionTable} and {@link
 * BufferBudget}. The routes themselves are in {@code api}.
 */
package dev.insitu.api.http;
