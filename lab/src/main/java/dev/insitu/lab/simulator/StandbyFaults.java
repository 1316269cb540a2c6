package dev.insitu.lab.simulator;

import dev.insitu.coordinator.liveness.LivenessTracker;
import dev.insitu.lab.history.Fault;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Troubles the standby amid an {@link Ordeal}'s other faults. Holes in its feed, lost pieces of its
 * copies and its stalls come at any time, and excuse nothing. Whatever stops a coordinator or moves
 * the work takes the place of one of the {@link Nemesis}'s faults, so that a majority stays.
 */
final class StandbyFaults {
  /** From a standby's restart until a further failure. The copy is held up for about as long. */
  private static final long MID_COPY_MS = 5_000;

  private static final long LONGEST_MS = 45_000;
  private static final long STALL_STEP_MS = 20;

  /** So many messages of a hundred to one coordinator are lost, until this instant. */
  private record Leak(int percent, long untilMs) {}

  private final World world;
  private final SplittableRandom random;
  private final Nemesis nemesis;
  private final Consumer<String> diary;
  private final Map<String, Leak> ofFeed = new HashMap<>();
  private final Map<String, Leak> ofCopies = new HashMap<>();

  StandbyFaults(World world, SplittableRandom random, Nemesis nemesis, Consumer<String> diary) {
    this.world = world;
    this.random = random;
    this.nemesis = nemesis;
    this.diary = diary;
  }

  /** Call it before the nemesis starts. All is over by this instant of simulated time. */
  void plan(long untilMs) {
    world.fabric.lose(this::isLost);
    long calmMs = untilMs / random.nextInt(2, 10);
    for (long atMs = random.nextLong(calmMs); atMs < untilMs; atMs += random.nextLong(calmMs)) {
      long mostMs = random.nextInt(4) == 0 ? LONGEST_MS : Timeouts.PATIENCE_MS;
      long lastsMs = Math.min(untilMs - atMs, random.nextLong(100, mostMs));
      world.timeline.after(atMs, () -> hinder(lastsMs));
    }
    List<LongConsumer> harms =
        List.of(this::handOver, this::stop, this::harmStandby, this::loseLocation);
    for (int left = random.nextInt(2, 8); left > 0; left--) {
      long atMs = random.nextLong(untilMs / 2);
      if (random.nextInt(4) == 0) {
        long lastsMs = MID_COPY_MS + random.nextLong(500, 5_000);
        nemesis.plan(Nemesis.COORDINATORS, atMs, lastsMs, this::failInMidCopy);
      } else {
        nemesis.plan(
            Nemesis.COORDINATORS,
            atMs,
            random.nextLong(500, 8_000),
            harms.get(random.nextInt(harms.size())));
      }
    }
  }

  private boolean isLost(String to, Message message) {
    Leak leak =
        message instanceof Message.Fed
            ? ofFeed.get(to)
            : message instanceof Message.Envelope envelope && envelope.body().hasCopyPiece()
                ? ofCopies.get(to)
                : null;
    return leak != null
        && world.timeline.nowMs() < leak.untilMs()
        && random.nextInt(100) < leak.percent();
  }

  private void hinder(long lastsMs) {
    pickStandby()
        .ifPresent(
            victim -> {
              switch (random.nextInt(4)) {
                case 0 -> {
                  diary.accept("%s stalls for %d ms".formatted(victim.name, lastsMs));
                  stall(victim, world.timeline.nowMs() + lastsMs);
                }
                case 1 -> leak(ofCopies, "its copies", victim, lastsMs);
                default -> leak(ofFeed, "its feed", victim, lastsMs);
              }
            });
  }

  private void leak(Map<String, Leak> leaks, String what, Machine victim, long lastsMs) {
    int percent = random.nextBoolean() ? 100 : random.nextInt(10, 90);
    diary.accept("%s loses %d%% of %s for %d ms".formatted(victim.name, percent, what, lastsMs));
    leaks.put(victim.name, new Leak(percent, world.timeline.nowMs() + lastsMs));
  }

  /** It ends with a promotion, as an active owner's stall would be a fault of another kind. */
  private void stall(CoordinatorMachine victim, long untilMs) {
    if (isStandby(victim) && world.timeline.nowMs() < untilMs) {
      victim.workersStuckUntilMs = world.timeline.nowMs() + STALL_STEP_MS + 1;
      world.timeline.after(STALL_STEP_MS, () -> stall(victim, untilMs));
    }
  }

  /** Asks at once, and again when the time is over, so that the work may come straight back. */
  private void handOver(long lastsMs) {
    askHandover();
    if (random.nextBoolean()) {
      world.timeline.after(lastsMs, this::askHandover);
    }
  }

  private void askHandover() {
    pick(CoordinatorMachine::isReady)
        .ifPresent(
            asker -> {
              diary.accept(asker.name + " asks for a handover");
              LivenessTracker liveness = asker.coordinator().liveness();
              liveness.askHandover(liveness.view().assignment().epoch(), asker.nowMs());
            });
  }

  /** A step of a rolling restart, which waits for nothing. */
  private void stop(long lastsMs) {
    pickActive()
        .ifPresent(
            victim -> {
              nemesis.note(Fault.Kind.COORDINATOR, "", "stop " + victim.name, lastsMs);
              victim.coordinator().liveness().leave();
              long leavesMs = random.nextLong(Timeouts.SESSION_TIMEOUT_MS);
              world.timeline.after(leavesMs, () -> nemesis.crash(lastsMs - leavesMs, victim));
            });
  }

  private void harmStandby(long lastsMs) {
    pickStandby()
        .ifPresent(
            victim -> {
              if (random.nextBoolean()) {
                kill(victim, lastsMs);
              } else {
                nemesis.note(Fault.Kind.COORDINATOR, "", "pause " + victim.name, lastsMs);
                nemesis.pause(lastsMs, victim);
              }
            });
  }

  private void loseLocation(long lastsMs) {
    (random.nextInt(3) > 0 ? pickActive() : pickStandby())
        .ifPresent(
            one ->
                world.coordinators.stream()
                    .filter(member -> member.isUp() && member.location.equals(one.location))
                    .forEach(member -> kill(member, lastsMs)));
  }

  /** The giver, the taker or another of their teams dies, or an operator asks too early. */
  private void failInMidCopy(long lastsMs) {
    pickStandby()
        .ifPresent(
            taker -> {
              kill(taker, random.nextLong(100, 1_000));
              long heldUpMs = MID_COPY_MS + random.nextLong(-500, 500);
              world.coordinators.forEach(it -> leak(ofCopies, "its copies", it, heldUpMs));
              world.timeline.after(
                  MID_COPY_MS,
                  () -> {
                    switch (random.nextInt(5)) {
                      case 0 -> askHandover();
                      case 1 -> harmStandby(lastsMs - MID_COPY_MS);
                      case 2 -> loseLocation(lastsMs - MID_COPY_MS);
                      default -> nemesis.killAnOwner(lastsMs - MID_COPY_MS);
                    }
                  });
            });
  }

  private void kill(Machine victim, long lastsMs) {
    nemesis.crash(nemesis.note(Fault.Kind.COORDINATOR, "", "kill " + victim.name, lastsMs), victim);
  }

  private static boolean isStandby(CoordinatorMachine machine) {
    return machine.coordinator().liveness().view().isStandby();
  }

  private Optional<CoordinatorMachine> pickStandby() {
    return pick(StandbyFaults::isStandby);
  }

  private Optional<CoordinatorMachine> pickActive() {
    return pick(machine -> machine.coordinator().isActive());
  }

  private Optional<CoordinatorMachine> pick(Predicate<CoordinatorMachine> chosen) {
    List<CoordinatorMachine> choices =
        world.coordinators.stream().filter(Machine::isRunning).filter(chosen).toList();
    return choices.isEmpty()
        ? Optional.empty()
        : Optional.of(choices.get(random.nextInt(choices.size())));
  }
}
