package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.codec.Plain;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Parses stored versions of rules, and keeps the last few. A large one takes tenths of a second,
 * and its alerts are read again and again. Safe for concurrent use: no caller waits for another's
 * parse.
 */
final class StoredRules {
  private static final int MOST_KEPT = 8;

  private record Source(String text, List<String> streams) {}

  private static final Map<Source, Rule> KEPT =
      Collections.synchronizedMap(
          new LinkedHashMap<>(MOST_KEPT, 1, /* accessOrder= */ true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Source, Rule> eldest) {
              return size() > MOST_KEPT;
            }
          });

  private StoredRules() {}

  static Rule parse(String text, List<String> streams) {
    Source source = new Source(text, List.copyOf(streams));
    Rule rule = KEPT.get(source);
    if (rule == null) {
      rule = Script.parseRule(text, streams.stream().map(Plain::parseStream).toList());
      KEPT.put(source, rule);
    }
    return rule;
  }
}
