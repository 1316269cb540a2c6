package dev.insitu.site.catchup;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.site.admission.AdmissionControl;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Bounds what the leader says for the rules that {@link LaneRule#mayLag}, counted in statements, so
 * that they leave the line and the coordinators to the other rules.
 *
 * <p>While such rules keep up, they share one leaky bucket, and the costliest fall behind when it
 * overflows. Each rule that lags has a pace of its own. It starts low, since all sites begin a new
 * rule at once, grows while it is used, and is halved whenever a coordinator pauses that rule. So a
 * cheap rule is prepared at once beside one that is paused again and again.
 */
public final class RuleThrottle {
  /** The share of the highest pace that the rules which keep up may take together. */
  private static final double LIVE_SHARE = 2.0 / 3;

  private static final double BURST_SECONDS = 2;
  private static final double GROWTH_PER_SECOND = 1.3;

  /** From half the pace at which a rule was last paused to a little over it, it grows less. */
  private static final double CAUTIOUS_GROWTH_PER_SECOND = 1.1;

  /** A pause that is repeated halves the pace so many times, as later ones say nothing of it. */
  private static final int MOST_HALVINGS = 2;

  private static final double RECENT_SECONDS = 3;

  /** The paces never fall under this share of the highest together. */
  private static final double LEAST_SHARE = 1.0 / 100;

  /** A pause outlasts the round in which a coordinator would repeat it. */
  private static final long PAUSE_MS = 1_500;

  /** A rule that lags again within this time goes on at the pace that it had. */
  private static final long REMEMBERED_MS = 60 * PAUSE_MS;

  /**
   * A lagging rule gathers its pace for so long before it makes a report, and for twice that at
   * most.
   */
  private static final double GATHER_SECONDS = 0.25;

  /**
   * All sites together tell of so many lagging rules' progress a second, however many rules lag.
   * That a rule has fallen behind or caught up is always told at once.
   */
  private static final double WATERMARKS_PER_SECOND = 4_000;

  /** One rule's part. */
  public static final class Account {
    /** What it has in the leaky bucket. */
    private double level;

    /** What it has lately said while it kept up. That fades in {@link #RECENT_SECONDS}. */
    private double said;

    /** What it may still say while it lags. */
    private double tokens;

    /** In statements a second, or 0 until the rule first has more to say than its first share. */
    private double pace;

    /**
     * Whether it has gathered enough since it last spent all. It then goes on however short its
     * reports are, since only spending all makes its pace grow.
     */
    private boolean gathered;

    private long cutMs = Time.MIN_TIME;

    // The pace that it had when its last pause began, and how often that has been halved.
    private double pausedPace;
    private int halvings;

    private long pausedUntilMs = Time.MIN_TIME;

    /** When it last had more to say than its share. */
    private long spentOutMs = Time.MIN_TIME;

    /** Whether it has the first pace to itself, unless a coordinator has lately paused it. */
    public boolean established;
  }

  private final AdmissionControl admission;
  private final IntSupplier sites;
  private double watermarks;
  private List<Account> live = List.of();
  private double level;
  private int laggingRules;
  private long nowMs;
  private long pausedMs = Time.MIN_TIME;

  public RuleThrottle(AdmissionControl admission, IntSupplier sites) {
    this.admission = admission;
    this.sites = sites;
  }

  /** Lets time pass for the accounts of all rules that keep up, and of all that lag. */
  public void poll(List<Account> keepingUp, List<Account> lagging, long timeMs) {
    double seconds = Math.max(0, Math.min(timeMs - nowMs, 1_000)) / 1000.0;
    nowMs = timeMs;
    double ownWatermarks = Math.max(1, WATERMARKS_PER_SECOND / sites.getAsInt());
    watermarks = Math.min(watermarks + ownWatermarks * seconds, ownWatermarks);
    live = keepingUp;
    laggingRules = lagging.size();
    double most = admission.mostRulePace();
    double before = live.stream().mapToDouble(account -> account.level).sum();
    level = Math.max(0, before - LIVE_SHARE * most * seconds);
    live.forEach(account -> account.level *= level == 0 ? 0 : level / before);
    live.forEach(account -> account.said *= 1 - seconds / RECENT_SECONDS);
    // Most rules of a large rulebook have next to nothing to say, and leave their shares to the
    // rest.
    double rivals = Math.max(1, lagging.stream().filter(this::isLimited).count());
    double first = Math.min(most, admission.firstRulePace());
    double wanted = 0;
    for (Account account : lagging) {
      account.level = 0;
      account.spentOutMs = account.tokens < 0 ? nowMs : account.spentOutMs;
      if (isLimited(account)) {
        account.pace = account.pace == 0 ? first / rivals : account.pace;
        if (nowMs - account.cutMs > PAUSE_MS) {
          boolean isNear =
              account.pace >= account.pausedPace / 2 && account.pace < 1.2 * account.pausedPace;
          account.pace *=
              StrictMath.pow(isNear ? CAUTIOUS_GROWTH_PER_SECOND : GROWTH_PER_SECOND, seconds);
        }
        account.pace = Math.max(LEAST_SHARE * most / rivals, Math.min(account.pace, most));
        wanted += account.pace;
      } else if (nowMs - Math.max(account.spentOutMs, account.cutMs) > REMEMBERED_MS) {
        account.pace = 0;
        account.pausedPace = 0;
      }
    }
    for (Account account : lagging) {
      double own = account.pace == 0 ? first / lagging.size() : Math.min(account.pace, most);
      if (isLimited(account) && wanted > most) {
        // Those above an equal share give way, and so make room for one that has just begun.
        own = Math.min(own, Math.max(most / rivals, own * most / wanted));
        account.pace = own;
      }
      if (account.established && nowMs - account.cutMs > REMEMBERED_MS) {
        own = Math.max(own, admission.firstRulePace());
      }
      account.tokens = Math.min(account.tokens + own * seconds, 2 * GATHER_SECONDS * own);
      account.gathered |= account.tokens >= GATHER_SECONDS * own;
    }
  }

  /** Whether its pace has lately held it back. */
  private boolean isLimited(Account account) {
    return nowMs - account.spentOutMs < PAUSE_MS;
  }

  /** Whether the site may tell how far one more lagging rule has come. If so, that is counted. */
  public boolean takeWatermark() {
    boolean hasRoom = watermarks >= 1;
    watermarks -= hasRoom ? 1 : 0;
    return hasRoom;
  }

  /** Pays for statements of a rule that keeps up. */
  public void chargeLive(Account account, double statements, boolean mayLag) {
    account.said += statements;
    account.level += mayLag ? statements : 0;
    level += mayLag ? statements : 0;
  }

  public void chargeLagging(Account account, double statements) {
    account.tokens -= statements;
    account.gathered &= account.tokens > 0;
    account.spentOutMs = account.tokens <= 0 ? nowMs : account.spentOutMs;
  }

  /** Whether a rule that keeps up must fall behind. Its part of the bucket is then freed. */
  public boolean overflows(Account account) {
    boolean overflows =
        level > BURST_SECONDS * LIVE_SHARE * admission.mostRulePace()
            && live.stream().allMatch(other -> other.level <= 2 * account.level);
    if (overflows) {
      level -= account.level;
      account.level = 0;
    }
    return overflows;
  }

  /** Whether a lagging rule has gathered enough to be worth a report. */
  public boolean mayStart(Account account) {
    return account.gathered && mayGoOn(account);
  }

  public boolean mayGoOn(Account account) {
    return account.tokens > 0 && !isPaused(account);
  }

  public boolean isPaused(Account account) {
    return nowMs < account.pausedUntilMs;
  }

  /** Whether some coordinator has had more work than it could do, a moment ago. */
  public boolean hasPausedLately() {
    return nowMs - pausedMs < 4 * PAUSE_MS;
  }

  /** Pauses a rule that has kept up. What it has lately said was too much, so its pace is less. */
  public void pauseLive(Account account) {
    account.pace = Math.min(admission.mostRulePace(), account.said / RECENT_SECONDS);
    account.said = 0;
    pause(account);
  }

  /** Several coordinators may say so in the same round, which halves the pace only once. */
  public void pause(Account account) {
    int rules = Math.max(1, laggingRules);
    if (!isPaused(account)) {
      account.pausedPace = account.pace;
      // One that had no pace yet may be far from what can be borne.
      account.halvings = account.pace == 0 ? -MOST_HALVINGS : 0;
    }
    pausedMs = nowMs;
    account.pausedUntilMs = nowMs + PAUSE_MS;
    if (nowMs - account.cutMs > PAUSE_MS / 2) {
      account.cutMs = nowMs;
      double first = Math.min(admission.mostRulePace(), admission.firstRulePace());
      double pace = account.pace == 0 ? first / rules : account.pace;
      pace /= account.halvings++ < MOST_HALVINGS ? 2 : 1;
      account.pace = Math.max(LEAST_SHARE * admission.mostRulePace() / rules, pace);
    }
  }
}
