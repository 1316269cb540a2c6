package dev.insitu.coordinator.work;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a shard's turns among its jobs by stride scheduling. The {@link WorkClass classes} get
 * work in proportion to their shares, and the jobs of a class in proportion to their weights. What
 * is not ready earns no credit, and a step that overruns is paid for in later turns.
 */
public final class Scheduler {
  private interface Job {
    boolean isReady();

    /** Call it just after it was ready. It returns how many units of a work budget it took. */
    long step();
  }

  private record Steps(BooleanSupplier ready, LongSupplier work) implements Job {
    @Override
    public boolean isReady() {
      return ready.getAsBoolean();
    }

    @Override
    public long step() {
      return work.getAsLong();
    }
  }

  /** A job that finds out only by trying whether it can go on. */
  private static final class Scan implements Job {
    final BooleanSupplier advance;
    final long units;
    boolean mayGoOn;

    Scan(BooleanSupplier advance, long units) {
      this.advance = advance;
      this.units = units;
    }

    @Override
    public boolean isReady() {
      return mayGoOn;
    }

    @Override
    public long step() {
      mayGoOn = advance.getAsBoolean();
      return mayGoOn ? units : 0;
    }
  }

  /** Jobs that share work by their weights. Of those that are level, the first goes first. */
  private static final class Group implements Job {
    private static final class Member {
      final Job job;
      final int weight;

      /** The work that it has had, divided by its weight. */
      double served;

      Member(Job job, int weight) {
        this.job = job;
        this.weight = weight;
      }
    }

    final List<Member> members = new ArrayList<>();
    double served;
    @Nullable Member chosen;

    @Override
    public boolean isReady() {
      chosen = next();
      return chosen != null;
    }

    @Override
    public long step() {
      Member next = Objects.requireNonNull(chosen);
      served = Math.max(served, next.served);
      long units = next.job.step();
      next.served = served + (double) units / next.weight;
      return units;
    }

    private @Nullable Member next() {
      Member next = null;
      for (Member member : members) {
        if ((next == null || Math.max(served, member.served) < next.served)
            && member.job.isReady()) {
          next = member;
        }
      }
      return next;
    }
  }

  private final Group classes = new Group();
  private final List<Group> byClass = new ArrayList<>();
  private final List<Scan> scans = new ArrayList<>();

  public Scheduler() {
    for (WorkClass workClass : WorkClass.values()) {
      Group jobs = new Group();
      byClass.add(jobs);
      classes.members.add(new Group.Member(jobs, workClass.share));
    }
  }

  /** Adds a job whose step returns the units that it took. */
  public void add(WorkClass workClass, BooleanSupplier isReady, LongSupplier step) {
    add(workClass, 1, isReady, step);
  }

  public void add(WorkClass workClass, int weight, BooleanSupplier isReady, LongSupplier step) {
    add(workClass, weight, new Steps(isReady, step));
  }

  /** Adds a job whose step takes about so many units, and returns whether it can go on at once. */
  public void addScan(WorkClass workClass, long units, BooleanSupplier advance) {
    Scan scan = new Scan(advance, units);
    scans.add(scan);
    add(workClass, 1, scan);
  }

  private void add(WorkClass workClass, int weight, Job job) {
    byClass.get(workClass.ordinal()).members.add(new Group.Member(job, weight));
  }

  /**
   * Takes a turn. Returns the first class that has more to do at once, or null if none has.
   *
   * @param units the work of any turn
   * @param mailboxUnits the live work that has been done since the last turn, outside any job. Live
   *     jobs may add twice as much to the turn, or a busy mailbox would leave no time for the
   *     verdicts that it calls for. The others may add their share.
   */
  public @Nullable WorkClass run(long units, long mailboxUnits) {
    Group live = byClass.get(WorkClass.LIVE.ordinal());
    long withoutLive = units + mailboxUnits * WorkClass.sharesOfOthers() / WorkClass.LIVE.share;
    long spent = 0;
    for (long before = -1; spent > before; ) {
      // Any work may have let a scan go on.
      before = spent;
      scans.forEach(scan -> scan.mayGoOn = true);
      while (classes.isReady()) {
        if (spent >= units + 2 * mailboxUnits || spent >= withoutLive && !live.isReady()) {
          return firstReady();
        }
        spent += classes.step();
      }
    }
    return null;
  }

  private WorkClass firstReady() {
    return Arrays.stream(WorkClass.values())
        .filter(workClass -> byClass.get(workClass.ordinal()).isReady())
        .findFirst()
        .orElse(WorkClass.UPKEEP);
  }
}
