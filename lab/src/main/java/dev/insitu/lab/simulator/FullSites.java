package dev.insitu.lab.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Fills the caches of some sites of an {@link Ordeal} to between 85 and 100% of their budgets. Such
 * a member takes every batch, but has no room to prepare a rule. That is no fault, and excuses
 * nothing.
 */
final class FullSites {
  private final SplittableRandom random;
  private final World world;
  private final Consumer<String> diary;

  FullSites(SplittableRandom random, World world, Consumer<String> diary) {
    this.random = random;
    this.world = world;
    this.diary = diary;
  }

  void start(long spanMs) {
    List<List<SiteMachine>> sites = List.copyOf(world.sites.values());
    int surely = random.nextInt(sites.size());
    for (int site = 0; site < sites.size(); site++) {
      if (site == surely || random.nextInt(4) == 0) {
        fill(sites.get(site), spanMs);
      }
    }
  }

  /** Most stay full to the end. A member with a smaller heap may be the only one that fills. */
  private void fill(List<SiteMachine> members, long spanMs) {
    List<SiteMachine> filled =
        random.nextInt(4) == 0 ? List.of(members.get(random.nextInt(members.size()))) : members;
    long atMs = random.nextLong(spanMs / 2) >> random.nextInt(4);
    boolean room = false;
    for (int changes = random.nextInt(3) == 0 ? random.nextInt(2, 8) : 1; changes > 0; changes--) {
      setRoom(atMs, filled, room);
      room = !room;
      atMs += random.nextLong(spanMs - atMs);
    }
  }

  private void setRoom(long atMs, List<SiteMachine> members, boolean room) {
    for (SiteMachine member : members) {
      world.timeline.after(
          atMs,
          () -> {
            diary.accept(member.name + (room ? " has room again" : " is full"));
            member.setRoomForRules(room);
          });
    }
  }
}
