package dev.insitu.rules;

import static dev.insitu.rules.Budgets.ample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkBudgetTest {
  private final Random random = new Random(1);
  private final Evaluator evaluator = Evaluator.of(Calls.ROAMING);
  private final List<Event> calls =
      IntStream.range(0, 2_000)
          .mapToObj(i -> Calls.premium("s" + i % 5, 1 + random.nextInt(200), 0.012))
          .toList();

  @Test
  void anOverrunStopsWithinTheLimitAndLeavesTheEvaluatorUsable() {
    WorkBudget counted = ample();
    double probability = evaluator.probability(calls, counted);
    for (long limit = 1; limit < counted.spent(); limit *= 3) {
      WorkBudget work = WorkBudget.of(limit);
      assertThatExceptionOfType(WorkBudget.Exceeded.class)
          .isThrownBy(() -> evaluator.probability(calls, work))
          .matches(exceeded -> !exceeded.wasCancelled());
      assertThat(work.spent()).isLessThanOrEqualTo(limit);
    }
    assertThat(evaluator.probability(calls, WorkBudget.of(counted.spent()))).isEqualTo(probability);
  }

  @Test
  void longWorkMustBeCancellable() {
    assertThatExceptionOfType(IllegalArgumentException.class)
        .isThrownBy(() -> WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE + 1));
  }

  @Test
  void cancelledWorkStopsWithinAMillisecond() {
    WorkBudget work = new WorkBudget(Long.MAX_VALUE, () -> true);
    assertThatExceptionOfType(WorkBudget.Exceeded.class)
        .isThrownBy(() -> evaluator.probability(calls, work))
        .matches(WorkBudget.Exceeded::wasCancelled);
    assertThat(work.spent()).isLessThanOrEqualTo(WorkBudget.UNITS_PER_MILLISECOND);
  }

  @Test
  void threadsCanShareAnEvaluator() {
    double[] alone = IntStream.range(0, 16).mapToDouble(this::withoutTheFirst).toArray();
    assertThat(IntStream.range(0, 16).parallel().mapToDouble(this::withoutTheFirst).toArray())
        .isEqualTo(alone);
  }

  private double withoutTheFirst(int count) {
    return evaluator.probability(calls.subList(count, calls.size()), ample());
  }
}
