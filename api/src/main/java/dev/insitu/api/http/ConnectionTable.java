package dev.insitu.api.http;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the open connections without ever refusing a new one, which might be the only useful one.
 * Connections are grouped by their token, and those that have shown none form one group. To make
 * room, the largest group loses the connection whose last request is oldest.
 */
final class ConnectionTable {
  private static final String NO_TOKEN = "";

  private final int limit;
  private final Runnable onEviction;
  private final Map<Channel, String> tokens = new HashMap<>();
  private final Map<String, Set<Channel>> oldestFirst = new HashMap<>();

  ConnectionTable(int limit, Runnable onEviction) {
    this.limit = limit;
    this.onEviction = onEviction;
  }

  void add(Channel channel) {
    if (tokens.size() >= limit) {
      Channel victim =
          Collections.max(oldestFirst.values(), Comparator.comparingInt(Set::size))
              .iterator()
              .next();
      remove(victim);
      HttpConnection.abort(victim);
      onEviction.run();
    }
    put(channel, NO_TOKEN);
    channel.closeFuture().addListener(closed -> remove(channel));
  }

  /** A request without a token leaves its connection in the group that it was in. */
  void onRequest(Channel channel, String token) {
    String before = tokens.get(channel);
    if (before != null) {
      remove(channel);
      put(channel, token.equals(NO_TOKEN) ? before : token);
    }
  }

  private void put(Channel channel, String token) {
    tokens.put(channel, token);
    oldestFirst.computeIfAbsent(token, first -> new LinkedHashSet<>()).add(channel);
  }

  private void remove(Channel channel) {
    oldestFirst.computeIfPresent(
        tokens.remove(channel),
        (token, group) -> group.remove(channel) && group.isEmpty() ? null : group);
  }
}
