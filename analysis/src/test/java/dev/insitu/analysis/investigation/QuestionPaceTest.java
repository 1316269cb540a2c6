package dev.insitu.analysis.investigation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuestionPaceTest {
  private static final int SITES = 400;

  private final QuestionPace pace = QuestionPace.patient();
  private final Deque<Integer> idle = new ArrayDeque<>(IntStream.range(0, SITES).boxed().toList());
  private final Map<Long, List<Integer>> answers = new HashMap<>();
  private long nowMs;

  @Test
  void onlyMostSitesBeingLateSlowsTheQuestionsAndOnlyWhileThatLasts() {
    assertThat(rateAfterTenSeconds(site -> 80)).isBetween(1800, 2100);
    assertThat(rateAfterTenSeconds(site -> site < 100 ? 900 : 80)).isBetween(1800, 2100);
    assertThat(rateAfterTenSeconds(site -> 300)).isBetween(40, 60);
    assertThat(rateAfterTenSeconds(site -> 80)).isBetween(1800, 2100);
  }

  private int rateAfterTenSeconds(IntToLongFunction roundTripMs) {
    int asked = 0;
    for (long untilMs = nowMs + 11_000; nowMs < untilMs; nowMs++) {
      for (int site : answers.getOrDefault(nowMs, List.of())) {
        pace.onAnswered("s" + site, nowMs);
        idle.add(site);
      }
      while (!idle.isEmpty() && pace.allows(nowMs)) {
        int site = idle.remove();
        pace.onAsked("s" + site, nowMs);
        answers
            .computeIfAbsent(nowMs + roundTripMs.applyAsLong(site), due -> new ArrayList<>())
            .add(site);
        asked += nowMs >= untilMs - 1000 ? 1 : 0;
      }
    }
    return asked;
  }
}
