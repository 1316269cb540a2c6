package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.protocol.KeyStatus;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.PendingWindow;
import dev.insitu.rules.Rule;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The active team's side of {@link Queries}. A question only joins a line when it arrives, and each
 * pass gives the lines a fixed effort. Answering on arrival would let a few readers, whose
 * questions are repeated while they wait, crowd out the sites' reports.
 */
final class Answers {
  /** The events that one pass may look at for each of the two kinds of question. */
  private static final long EFFORT = 15_000;

  /** To look through so many waiting questions is about the work of looking at one event. */
  private static final int QUESTIONS_PER_EVENT = 32;

  private record Asker(String node, long id) {}

  private record KeyQuestion(Asker asker, Inspection inspection, long sinceMs, boolean begun) {}

  private record PageQuestion(Listing.Page page, long sinceMs) {}

  private final Docket docket;
  private final AlertLogStateMachine alertLog;
  private final Uplinks uplinks;
  private final BiConsumer<String, Message> send;
  private final Map<Asker, KeyQuestion> keys = new LinkedHashMap<>();
  private final Map<Asker, PageQuestion> pages = new LinkedHashMap<>();

  /** The page in hand, and all who had asked for it when it was begun. */
  private @Nullable Listing listing;

  private List<Asker> readers = List.of();

  Answers(
      Docket docket,
      AlertLogStateMachine alertLog,
      Uplinks uplinks,
      BiConsumer<String, Message> send) {
    this.docket = docket;
    this.alertLog = alertLog;
    this.uplinks = uplinks;
    this.send = send;
  }

  /** The answer will count all that was saved before now. */
  void receive(String from, Message.KeyQuery query, long nowMs) {
    Asker asker = new Asker(from, query.id());
    if (keys.size() < Queries.MOST_OPEN && !keys.containsKey(asker)) {
      docket
          .inspect(query.rule(), query.key(), nowMs)
          .ifPresent(found -> keys.put(asker, new KeyQuestion(asker, found, nowMs, false)));
    }
  }

  void receive(String from, Message.PendingQuery query, long nowMs) {
    if (pages.size() < Queries.MOST_OPEN) {
      Listing.Page page = new Listing.Page(query.key(), query.after(), query.limit());
      pages.putIfAbsent(new Asker(from, query.id()), new PageQuestion(page, nowMs));
    }
  }

  /** Drops all questions, as the role has changed. Their askers repeat them. */
  void forget() {
    keys.clear();
    pages.clear();
    listing = null;
  }

  /**
   * @param settled whether every case that waits for an unreachable site is known as such by now
   */
  void poll(Function<Board, Standpoint> standpoints, boolean settled, long nowMs) {
    keys.values().removeIf(question -> Queries.isGivenUp(question.sinceMs(), nowMs));
    pages.values().removeIf(question -> Queries.isGivenUp(question.sinceMs(), nowMs));
    answerKeys(standpoints);
    answerPages(standpoints, settled);
  }

  /** Takes the questions in turn, so that one on a hot key can't keep the others waiting. */
  private void answerKeys(Function<Board, Standpoint> standpoints) {
    Windows.Effort effort = new Windows.Effort();
    for (int left = keys.size(); left > 0 && effort.spent < EFFORT; left--) {
      KeyQuestion question = keys.values().iterator().next();
      keys.remove(question.asker());
      if (!answer(question, standpoints.apply(question.inspection().board), effort)) {
        keys.put(
            question.asker(),
            new KeyQuestion(question.asker(), question.inspection(), question.sinceMs(), true));
      }
    }
  }

  /** The first look starts the pull. Another is of no use until the sites have closed that time. */
  private boolean answer(KeyQuestion question, Standpoint standpoint, Windows.Effort effort) {
    boolean closed = standpoint.asOfMs() >= question.sinceMs();
    if (question.begun() && !closed) {
      return false;
    }
    Inspection inspection = question.inspection();
    Inspection.Finding finding = inspection.advance(standpoint, uplinks, any -> true, effort);
    if (finding == null || !closed) {
      return false;
    }
    send.accept(
        question.asker().node(),
        new Message.KeyAnswer(
            question.asker().id(), status(inspection.member.rule(), finding, standpoint)));
    return true;
  }

  private static KeyStatus status(Rule rule, Inspection.Finding finding, Standpoint standpoint) {
    boolean allHeard = standpoint.unreachable().isEmpty();
    boolean hit = finding.probability() >= rule.threshold() - Rule.TOLERANCE;
    boolean match = hit && !finding.missesKnownEvent() && (allHeard || !rule.waitsForAllSites());
    return new KeyStatus(
        match
            ? KeyStatus.Verdict.MATCH
            : allHeard ? KeyStatus.Verdict.CLEAR : KeyStatus.Verdict.PENDING,
        finding.probability(),
        standpoint.unheard());
  }

  private void answerPages(Function<Board, Standpoint> standpoints, boolean settled) {
    if (readers.stream().noneMatch(pages::containsKey)) {
      listing = null;
    }
    Windows.Effort effort = new Windows.Effort();
    while (effort.spent < EFFORT && (listing != null || (settled && !pages.isEmpty()))) {
      listing = listing == null ? beginListing(effort) : listing;
      listing.advance(standpoints, effort, EFFORT).ifPresent(this::deliver);
    }
  }

  private Listing beginListing(Windows.Effort effort) {
    Listing.Page page = pages.values().iterator().next().page();
    readers =
        pages.entrySet().stream()
            .filter(question -> question.getValue().page().equals(page))
            .map(Map.Entry::getKey)
            .toList();
    effort.spent += 1 + pages.size() / QUESTIONS_PER_EVENT;
    return new Listing(page, docket, alertLog, effort);
  }

  private void deliver(List<PendingWindow> windows) {
    for (Asker reader : readers) {
      if (pages.remove(reader) != null) {
        send.accept(reader.node(), new Message.PendingAnswer(reader.id(), windows));
      }
    }
    listing = null;
  }
}
