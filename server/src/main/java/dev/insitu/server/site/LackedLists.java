package dev.insitu.server.site;

import dev.insitu.api.http.Problem;
import dev.insitu.protocol.message.Message;
import dev.insitu.site.list.SiteLists;
import java.util.List;
import java.util.Optional;

/** Tells of the filled lists that the site has no version of, as when it is new. */
final class LackedLists {
  /** Each list is lacked for a moment when it is first filled, which calls for no warning. */
  private static final long QUIET_MS = 2_000;

  private long wholeMs;
  private volatile List<String> lacked = List.of();

  LackedLists(long nowMs) {
    wholeMs = nowMs;
  }

  /** To say that such a list has no entry would let a barred number through. */
  static SiteLists.Found require(Message.Catalog catalog, String list, SiteLists.Found found) {
    if (found.version().getNumber() == 0 && catalog.extras().getFilledListsList().contains(list)) {
      throw Problem.unavailable("this site has yet to receive " + list);
    }
    return found;
  }

  /** On the core thread. */
  void poll(SiteLists lists, long nowMs) {
    List<String> now = lists.lacked();
    wholeMs = now.isEmpty() ? nowMs : wholeMs;
    lacked = nowMs - wholeMs > QUIET_MS ? now : List.of();
  }

  /** Any thread may ask. */
  Optional<String> warning() {
    return Optional.of(lacked)
        .filter(names -> !names.isEmpty())
        .map(
            names ->
                "it has yet to receive " + String.join(", ", names) + ", so lookups there get 503");
  }
}
