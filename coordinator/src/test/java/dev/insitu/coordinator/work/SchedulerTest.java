package dev.insitu.coordinator.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class SchedulerTest {
  private static final long TURN = 1_000;

  private final Scheduler scheduler = new Scheduler();

  private static final class Job {
    boolean ready = true;
    long served;
  }

  @Test
  void classesThatAreAlwaysReadyGetTheirSharesWhateverTheirStepsCost() {
    Job live = add(WorkClass.LIVE, 10);
    Job dear = add(WorkClass.OVERDUE, 20_000);
    Job cheap = add(WorkClass.OVERDUE, 7);
    Job upkeep = add(WorkClass.UPKEEP, 300);

    takeTurns(20_000);

    double all = live.served + dear.served + cheap.served + upkeep.served;
    assertThat(live.served / all).isCloseTo(12 / 16.0, within(0.01));
    assertThat(dear.served / all).isCloseTo(1.5 / 16, within(0.01));
    assertThat(cheap.served / all).isCloseTo(1.5 / 16, within(0.01));
    assertThat(upkeep.served / all).isCloseTo(1 / 16.0, within(0.01));
  }

  @Test
  void aClassTakesWhatTheOthersLeaveAndNoneSavesUpWhileItIsIdle() {
    Job live = add(WorkClass.LIVE, 10);
    Job overdue = add(WorkClass.OVERDUE, 10);
    overdue.ready = false;
    takeTurns(1_000);
    assertThat(live.served).isEqualTo(1_000 * TURN);

    overdue.ready = true;
    takeTurns(1);
    assertThat(overdue.served).isBetween(TURN / 6, TURN / 4);

    live.ready = false;
    assertThat(scheduler.run(TURN, 0)).isEqualTo(WorkClass.OVERDUE);
    overdue.ready = false;
    assertThat(scheduler.run(TURN, 0)).isNull();
  }

  @Test
  void aBusyMailboxLeavesEachClassItsShare() {
    Job overdue = add(WorkClass.OVERDUE, 10);
    scheduler.run(TURN, 300 * TURN);
    assertThat(overdue.served).isEqualTo(101 * TURN);

    Job live = add(WorkClass.LIVE, 10);
    scheduler.run(TURN, 300 * TURN);
    assertThat(live.served).isGreaterThan(300 * TURN);
  }

  private Job add(WorkClass workClass, long unitsPerStep) {
    Job job = new Job();
    scheduler.add(
        workClass,
        () -> job.ready,
        () -> {
          job.served += unitsPerStep;
          return unitsPerStep;
        });
    return job;
  }

  private void takeTurns(int turns) {
    for (int turn = 0; turn < turns; turn++) {
      scheduler.run(TURN, 0);
    }
  }
}
