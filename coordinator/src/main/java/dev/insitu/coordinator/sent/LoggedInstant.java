package dev.insitu.coordinator.sent;

import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells apart the events that the log has of one key, site and instant, often several times each.
 */
final class LoggedInstant {
  /** An event is logged in one form at a time, but may be logged again in another. */
  private record Form(Projection columns, int width) {}

  private LoggedInstant() {}

  /**
   * The logged events that surely differ from each other and from the held ones. With numbers, that
   * is exact. Events from before feature level 12 lack them, and count only in their most frequent
   * form, and only if none is held. To miss one understates a window, which its mark still holds.
   */
  static List<SentEvent> notAmong(List<SentEvent> logged, List<PushedEvent> held) {
    if (!held.stream().allMatch(PushedEvent::hasSeq)) {
      return List.of();
    }
    Set<Long> seen = new HashSet<>();
    held.forEach(event -> seen.add(event.seq()));
    List<SentEvent> numbered = new ArrayList<>();
    Map<Form, List<SentEvent>> unnumbered = new LinkedHashMap<>();
    for (SentEvent run : logged) {
      for (int index = 0; index < run.copies(); index++) {
        SentEvent sent = run.copy(index);
        if (sent.hasSeq() && seen.add(sent.seq())) {
          numbered.add(sent);
        } else if (!sent.hasSeq() && held.isEmpty()) {
          Form form = new Form(sent.columns(), sent.event().values().size());
          unnumbered.computeIfAbsent(form, unused -> new ArrayList<>()).add(sent);
        }
      }
    }
    return unnumbered.values().stream()
        .reduce(numbered, (most, other) -> other.size() > most.size() ? other : most);
  }
}
