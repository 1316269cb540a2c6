package dev.insitu.replication.election;

import dev.insitu.replication.Uptime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The latest status of each of the other members. Safe for concurrent use. */
final class StatusPoll {
  private final List<String> others;
  private final Uptime clock;
  private final Map<String, Long> runs = new HashMap<>();
  private final Map<String, Outcome> latest = new HashMap<>();
  private long newestRunMetAtMs;

  private record Outcome(long askedAtMs, Optional<MemberStatus> answer) {}

  StatusPoll(List<String> others, Uptime clock) {
    this.clock = clock;
    this.others = others;
  }

  /** Asks everyone, without waiting for earlier answers, so that news is at most one trip old. */
  void ask(Function<String, CompletableFuture<MemberStatus>> call, long nowMs) {
    for (String name : others) {
      call.apply(name).whenComplete((answer, failure) -> record(name, nowMs, answer));
    }
  }

  private synchronized void record(String name, long askedAtMs, @Nullable MemberStatus answer) {
    if (answer != null && !Objects.equals(runs.put(name, answer.run()), answer.run())) {
      newestRunMetAtMs = clock.nowMs();
    }
    latest.merge(
        name,
        new Outcome(askedAtMs, Optional.ofNullable(answer)),
        (known, fresh) -> fresh.askedAtMs() >= known.askedAtMs() ? fresh : known);
  }

  /** When an answer last came from a run of a member that had not answered before. */
  synchronized long newestRunMetAtMs() {
    return newestRunMetAtMs;
  }

  /** The answers to questions that were put at this time or later. */
  synchronized Map<String, MemberStatus> answersSince(long sinceMs) {
    Map<String, MemberStatus> answers = new HashMap<>();
    latest.forEach(
        (name, outcome) ->
            outcome
                .answer()
                .filter(answer -> outcome.askedAtMs() >= sinceMs)
                .ifPresent(answer -> answers.put(name, answer)));
    return answers;
  }

  /** The members that have neither answered nor proved unreachable since this time. */
  synchronized List<String> awaitedSince(long sinceMs) {
    return others.stream()
        .filter(name -> !latest.containsKey(name) || latest.get(name).askedAtMs() < sinceMs)
        .toList();
  }
}
