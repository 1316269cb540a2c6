package dev.insitu.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpilledKeysTest {
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT, note TEXT);
          CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 9;""");
  private static final Lane LANE =
      new Lane(LaneSpec.of(0, Plan.ADAPTIVE, SCRIPT.rules()), SCRIPT.streams());
  private static final SiteIds SITES =
      new SiteIds(
          new Topology(
              List.of(
                  new Topology.Group("s0", List.of("m0")), new Topology.Group("s1", List.of("m1"))),
              List.of(),
              Topology.DEFAULT_BEAT_MS));

  private boolean diskIsFull;
  private final SpillArea area =
      new SpillArea(
          new InMemoryKeyDisk() {
            @Override
            public boolean put(byte[] name, byte[] value) {
              return !diskIsFull && super.put(name, value);
            }

            @Override
            public boolean delete(byte[] name) {
              return !diskIsFull && super.delete(name);
            }
          });
  private final KeyStateStore store = new KeyStateStore(SITES, area);

  @Test
  void noEventIsLostOrComesBackWhileTheDiskFailsNowAndThen() {
    Random random = new Random(1);
    Map<String, Integer> events = new HashMap<>();
    for (int step = 0; step < 5_000; step++) {
      String key = "+" + random.nextInt(40);
      diskIsFull = random.nextInt(3) == 0;
      int count = random.nextInt(50) == 0 ? 300 : 1;
      switch (random.nextInt(4)) {
        case 0 -> spill(Long.MAX_VALUE, random.nextInt(2_000));
        case 1 -> store.close(store.open(key), Time.MIN_TIME);
        case 2 -> {
          push(key, 0, 1, count, "");
          events.merge(key, count, Integer::sum);
        }
        default -> {
          store.expire(LANE, key, 1, Time.MIN_TIME);
          events.remove(key);
        }
      }
      assertThat(store.peek(key).events()).hasSize(events.getOrDefault(key, 0));
      assertThat(store.size()).isEqualTo(events.size());
    }
    List<String> scanned = new ArrayList<>();
    for (int part = 0; part < PackedKeys.PARTS; part++) {
      store.keysOf(part, KeyStateStore.Selection.ALL).forEach(scanned::add);
    }
    assertThat(scanned).containsExactlyInAnyOrderElementsOf(events.keySet());
  }

  @Test
  void aScanOfACrowdedPartFindsEachKeyOnceWhileTheyMove() {
    List<String> keys =
        IntStream.range(0, 20_000)
            .mapToObj(number -> "+" + number)
            .filter(key -> PackedKeys.partOf(KeyStateCodec.prefix(key)) == 0)
            .toList();
    keys.forEach(key -> push(key, 0, 1, 1, "x".repeat(8_000)));
    Random random = new Random(1);
    spill(Long.MAX_VALUE, 1 << 20);

    List<String> scanned = new ArrayList<>();
    for (String key : store.keysOf(0, KeyStateStore.Selection.ALL)) {
      scanned.add(key);
      push(keys.get(random.nextInt(keys.size())), 0, 1, 1, "");
      spill(Long.MAX_VALUE, random.nextInt(2));
    }

    assertThat(scanned).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void onlyKeysWithoutRecentEventsGoAndAVisitLeavesThemThere() {
    push("+old", 0, 10, 300, "");
    push("+new", 1, 20, 1, "");
    spill(20, Long.MAX_VALUE);
    store.close(store.open("+old"), Time.MIN_TIME);

    assertThat(heldBytes()[0]).isZero();
    assertThat(area.bytesOf(SITES.all().get(0))).isPositive().isEqualTo(area.totalBytes());
    store.discard();
    assertThat(area.totalBytes()).isZero();
  }

  @Test
  void aKeyIsChargedToTheSiteThatHasBroughtMostOfIt() {
    for (int count : List.of(5, 500)) {
      push("+" + count, 0, 1, 1, "");
      push("+" + count, 1, 1, count, "");
    }

    assertThat(heldBytes()[0]).isZero();
  }

  private long[] heldBytes() {
    long[] bySeat = new long[SITES.seats()];
    store.addHeldBytes(bySeat);
    assertThat(Arrays.stream(bySeat).sum()).isPositive();
    return bySeat;
  }

  private void spill(long beforeBeat, long bytes) {
    store.spill(new KeyStateStore.Spill(beforeBeat, PackedKeys.PARTS, bytes), state -> false);
  }

  private void push(String key, int site, long beat, int count, String note) {
    KeyState state = store.open(key);
    List<Value> values = List.of(Value.ABSENT, new Value.Text(note));
    for (int i = 0; i < count; i++) {
      state.apply(LANE, SITES.all().get(site), new Statement.Push(0, key, 0, beat, i, values));
    }
    store.close(state, Time.MIN_TIME);
  }
}
