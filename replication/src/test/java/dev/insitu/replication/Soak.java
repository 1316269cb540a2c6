package dev.insitu.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.replication.LogSettings.Profile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Injects random, overlapping faults into a group while every member appends and reads. After each
 * round it heals everything, demands that every member serves again, and checks the {@link
 * History}. The seed picks the faults, but threads and sockets make each run different.
 *
 * <p>Arguments: EMPTY_FOLDER LOCAL|WIDE MEMBERS SEED FAULTS. {@code tools/soak} runs several.
 */
final class Soak implements AutoCloseable {
  enum Fault {
    /** The member stops without a word to the others, and stays down for the round. */
    KILL,
    RESTART,
    /** Its links, its disk and its replica all stand still. */
    PAUSE,
    CUT_OFF,
    CUT_ONE_LINK,
    SLOW_DISK,
    /** It restarts with a copy of its disk from some earlier stop. */
    OLD_DISK,
    EMPTY_DISK,
    /** Not a fault itself: every link works again, in the middle of a round. */
    HEAL_LINKS
  }

  private static final int KEPT_ENTRIES = 200;

  final Map<Fault, Integer> injected = new EnumMap<>(Fault.class);
  private final Path root;
  private final Profile profile;
  private final Group group;
  private final Random random;
  private final History history = new History();
  private final ScheduledExecutorService clients = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong serial = new AtomicLong();
  private final Set<String> forgetful = new HashSet<>();
  private final Set<String> blocked = new HashSet<>();
  private final List<String> round = new ArrayList<>();
  private CountDownLatch roundOver = new CountDownLatch(1);
  private long firstKept;

  Soak(Path root, Profile profile, int size, long seed) throws IOException {
    this.root = root;
    this.profile = profile;
    this.group = new Group(root, size, profile, profile == Profile.WIDE ? 40 : 0);
    this.random = new Random(seed);
    group.onApply = history::applied;
  }

  public static void main(String[] arguments) throws Exception {
    long seed = Long.parseLong(arguments[3]);
    Soak soak =
        new Soak(
            Path.of(arguments[0]),
            Profile.valueOf(arguments[1]),
            Integer.parseInt(arguments[2]),
            seed);
    String failure = "";
    try {
      soak.run(Integer.parseInt(arguments[4]));
    } catch (Exception | AssertionError e) {
      e.printStackTrace();
      failure = " FAILED in " + soak.round + ": " + e.getMessage();
    }
    System.out.printf(
        "seed %d: %d faults, %d entries acknowledged, %s%s%n",
        seed, soak.faults(), soak.history.acknowledgements(), soak.injected, failure);
    Runtime.getRuntime().halt(failure.isEmpty() ? 0 : 1);
  }

  void run(int faults) throws Exception {
    group.startAll();
    for (String name : group.names) {
      Semaphore inFlight = new Semaphore(8);
      clients.scheduleWithFixedDelay(() -> call(name, inFlight), 0, 25, TimeUnit.MILLISECONDS);
    }
    while (faults() < faults) {
      round.clear();
      for (int left = 1 + random.nextInt(6); left > 0; left--) {
        inject(Fault.values()[random.nextInt(Fault.values().length)], victim());
        Thread.sleep(random.nextInt(random.nextInt(8) == 0 ? 2500 : 700));
      }
      heal();
      check();
    }
  }

  private int faults() {
    return injected.values().stream().mapToInt(count -> count).sum();
  }

  private void call(String name, Semaphore inFlight) {
    ReplicatedLog log = group.log(name);
    Tape tape = group.tape(name);
    if (log == null || !inFlight.tryAcquire()) {
      return;
    }
    long before = history.lastAcknowledged();
    int kind = ThreadLocalRandom.current().nextInt(40);
    if (kind < 4) {
      log.barrier()
          // The member may have been restarted between the two look-ups above.
          .thenRun(() -> history.passedBarrier(log == group.log(name) ? before : 0, tape.entries))
          .whenComplete((passed, failure) -> inFlight.release());
      return;
    }
    String text = "e" + serial.incrementAndGet();
    byte[] entry = Arrays.copyOf(Group.bytes(text), kind == 4 ? 200_000 : 200);
    (kind % 4 == 1 ? log.appendAsLeader(entry) : log.append(entry))
        .thenApply(answer -> Long.parseLong(new String(answer, StandardCharsets.UTF_8)))
        .thenAccept(index -> history.acknowledged(before, index, text))
        .whenComplete((recorded, failure) -> inFlight.release());
  }

  /** The leader is picked more often than its share. */
  private String victim() {
    String any = group.names.get(random.nextInt(group.names.size()));
    return random.nextInt(3) > 0
        ? any
        : group.names.stream().filter(name -> group.tape(name).leading).findAny().orElse(any);
  }

  private void inject(Fault fault, String name) throws Exception {
    boolean forgets = fault == Fault.OLD_DISK || fault == Fault.EMPTY_DISK;
    // If a majority forgot at once, no copy of an entry need be left.
    if (blocked.contains(name)
        || (forgets && !forgetful.contains(name) && forgetful.size() == group.names.size() / 2)
        || (fault == Fault.OLD_DISK && Files.notExists(root.resolve(name + "-old")))) {
      return;
    }
    round.add(fault + " " + name);
    switch (fault) {
      case KILL -> kill(name);
      case RESTART, OLD_DISK, EMPTY_DISK -> restart(name, fault);
      case PAUSE -> {
        group.setLinks(name, Relay.State.FROZEN);
        block(name, group.disk(name));
        block(name, group.tape(name));
      }
      case CUT_OFF -> group.setLinks(name, brokenLink());
      case CUT_ONE_LINK ->
          group.setLink(
              name, group.except(name).get(random.nextInt(group.names.size() - 1)), brokenLink());
      case SLOW_DISK -> block(name, group.disk(name));
      case HEAL_LINKS -> {
        healLinks();
        return;
      }
    }
    injected.merge(fault, 1, Integer::sum);
  }

  private Relay.State brokenLink() {
    return random.nextBoolean() ? Relay.State.CUT : Relay.State.FROZEN;
  }

  private void kill(String name) throws IOException {
    group.setLinks(name, Relay.State.CUT);
    if (group.log(name) != null) {
      group.stop(name);
    }
  }

  private void restart(String name, Fault fault) throws IOException {
    kill(name);
    if (fault == Fault.OLD_DISK) {
      group.copyDisk(name + "-old", name);
    } else if (fault == Fault.EMPTY_DISK) {
      group.wipeDisk(name);
    } else if (random.nextBoolean()) {
      group.copyDisk(name, name + "-old");
    }
    if (fault != Fault.RESTART) {
      forgetful.add(name);
    }
    group.setLinks(name, Relay.State.OPEN);
    group.start(name);
  }

  private void block(String name, Object monitor) {
    blocked.add(name);
    CountDownLatch until = roundOver;
    Relay.spawn(
        () -> {
          synchronized (monitor) {
            until.await();
          }
        });
  }

  private void healLinks() throws IOException {
    for (Relay relay : group.relays.values()) {
      relay.set(Relay.State.OPEN);
    }
  }

  private void heal() throws IOException {
    roundOver.countDown();
    roundOver = new CountDownLatch(1);
    blocked.clear();
    healLinks();
    for (String name : group.names) {
      if (group.log(name) == null) {
        group.start(name);
      }
    }
  }

  private void check() throws Exception {
    try {
      group.awaitCaughtUp(group.names);
      forgetful.clear();
      long last = history.lastAcknowledged();
      for (String name : group.names) {
        Group.await(
            "a barrier at " + name,
            () -> group.log(name).barrier().handle((passed, failure) -> failure == null).get());
        history.holdsAll(name, group.tape(name).entries, firstKept, last);
      }
      if (random.nextInt(4) == 0) {
        long kept = last - random.nextInt(KEPT_ENTRIES);
        firstKept = profile == Profile.LOCAL ? Math.max(firstKept, kept) : 0;
        group.names.forEach(name -> forget(group.log(name)));
      }
    } finally {
      assertThat(history.violations()).isEmpty();
    }
  }

  /** A site trims by marker, and the coordinators save snapshots. */
  private void forget(ReplicatedLog log) {
    if (profile == Profile.LOCAL) {
      log.trimBefore(firstKept);
    } else {
      log.snapshot();
    }
  }

  @Override
  public void close() throws IOException {
    clients.shutdownNow();
    roundOver.countDown();
    group.close();
  }
}
