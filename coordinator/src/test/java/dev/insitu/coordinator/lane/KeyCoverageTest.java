package dev.insitu.coordinator.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.cluster.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyCoverageTest {
  private static final int SLOT = Slots.of("k");

  private final List<ShardOutput> output = new ArrayList<>();
  private final List<String> woken = new ArrayList<>();
  private final KeyCoverage coverage = new KeyCoverage(output::add);

  @Test
  void aKeyIsIncompleteUntilItsLookupIsDone() {
    awaitLookup();
    coverage.onLookedUp(SLOT);

    assertThat(woken).containsExactly("k");
    assertThat(coverage.require("k", true)).isTrue();
    assertThat(coverage.isComplete("other")).isFalse();
  }

  @Test
  void aKeyIsAskedForAgainOnlyWhenItBecomesUrgent() {
    Stream.of(false, false, true, true, false).forEach(urgent -> coverage.require("k", urgent));

    assertThat(output)
        .containsExactly(new ShardOutput.LookUp(SLOT, false), new ShardOutput.LookUp(SLOT, true));
  }

  @Test
  void theLastSnapshotCompletesEveryKey() {
    awaitLookup();
    coverage.setLoading(false);

    assertThat(woken).containsExactly("k");
    assertThat(coverage.require("other", true)).isTrue();
  }

  @Test
  void lookupsThatHaveLeftASiteOutStartAnew() {
    coverage.onLookedUp(Slots.of("other"));
    awaitLookup();
    coverage.forgetLookups();

    assertThat(woken).containsExactly("k");
    assertThat(coverage.isComplete("other")).isFalse();
    assertThat(coverage.require("k", true)).isFalse();
    assertThat(output).hasSize(2);
  }

  @Test
  void onlyTheLookupsThatASiteHasMissedStartAnewWhenItReturns() {
    coverage.onLookedUp(Slots.of("before"));
    coverage.onLookedUpInPart(Slots.of("before"));
    coverage.onLookedUpInPart(Slots.of("during"));

    coverage.forgetPartialLookups();

    assertThat(coverage.isComplete("before")).isTrue();
    assertThat(coverage.isComplete("during")).isFalse();
  }

  private void awaitLookup() {
    assertThat(coverage.require("k", true)).isFalse();
    coverage.await("k", () -> woken.add("k"));
    assertThat(woken).isEmpty();
  }
}
