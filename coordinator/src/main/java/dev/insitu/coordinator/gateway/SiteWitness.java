package dev.insitu.coordinator.gateway;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the last beat that each of a gateway's sites has reported on. A site can't see that its
 * disks were rolled back, but it can see that its log ends before that beat.
 *
 * <p>One member could report on beats that its site never closed, while the others are down. So an
 * unbroken run of one member's reports counts only once a second member has closed a beat in it.
 *
 * <p>For the gateway's successors the beats go into the alert log.
 */
public final class SiteWitness {
  /** A run ends when so many beats have passed without a report. */
  private static final int MOST_SILENT_BEATS = 3;

  /** The other members are asked in each of a run's first beats, and later once in so many. */
  private static final int EAGER_BEATS = 8;

  /** The reports of one member, with none of another between them. */
  private static final class Run {
    final String member;

    /** The first beat that was still open when it began. */
    final long firstBeat;

    long lastHeardInBeat;
    long reportedBeat = Message.Subscribe.NEVER;
    long askedInBeat = Message.Subscribe.NEVER;
    boolean seconded;

    Run(String member, long firstBeat, boolean seconded) {
      this.member = member;
      this.firstBeat = firstBeat;
      this.lastHeardInBeat = firstBeat;
      this.seconded = seconded;
    }
  }

  private final AlertLogStateMachine alertLog;
  private final Map<String, Long> beats = new TreeMap<>();
  private final Map<String, Run> runs = new TreeMap<>();
  private long nowBeat = Long.MAX_VALUE;
  private long loggedInBeat;
  private boolean hasNewDoubt;
  private AlertProposer.@Nullable Ticket ticket;

  SiteWitness(AlertLogStateMachine alertLog) {
    this.alertLog = alertLog;
  }

  /** Call it for all reports, whether they are taken or not. */
  void onReports(Topology.Group site, String member, long openBeat) {
    Run run = runs.get(site.name());
    if (run == null || !run.member.equals(member) || hasEnded(run, openBeat)) {
      hasNewDoubt |= run == null || run.seconded || hasEnded(run, openBeat);
      run = new Run(member, openBeat, site.members().size() == 1);
      runs.put(site.name(), run);
    }
    run.lastHeardInBeat = openBeat;
  }

  /** Notes the beat of reports that were taken. Returns whether to ask the other members now. */
  boolean note(String site, long beat) {
    Run run = Objects.requireNonNull(runs.get(site));
    run.reportedBeat = Math.max(run.reportedBeat, beat);
    if (run.seconded) {
      beats.merge(site, beat, Math::max);
      return false;
    }
    long pause = run.lastHeardInBeat - run.firstBeat < EAGER_BEATS ? 1 : EAGER_BEATS;
    boolean due = run.lastHeardInBeat - run.askedInBeat >= pause;
    run.askedInBeat = due ? run.lastHeardInBeat : run.askedInBeat;
    return due;
  }

  void onClosedBeat(String site, String member, long beat) {
    Run run = runs.get(site);
    if (run != null && !run.member.equals(member)) {
      run.seconded |= beat >= run.firstBeat;
      beats.merge(
          site, run.seconded ? run.reportedBeat : Math.min(beat, run.reportedBeat), Math::max);
    }
  }

  private static boolean hasEnded(Run run, long beat) {
    return Math.abs(beat - run.lastHeardInBeat) > MOST_SILENT_BEATS;
  }

  /** A beat that lies ahead is from before cluster time was set back, and proves nothing. */
  long heardBeat(String site) {
    long beat =
        Math.max(beats.getOrDefault(site, Message.Subscribe.NEVER), alertLog.heardBeat(site));
    return beat > nowBeat ? Message.Subscribe.NEVER : beat;
  }

  void setTime(long beat) {
    nowBeat = beat;
  }

  public boolean isLogging() {
    return ticket != null && !ticket.isDone();
  }

  public boolean hasNewDoubt() {
    return hasNewDoubt;
  }

  /** Logs what is new, once in each beat. A doubt can't wait, as it must come before any alert. */
  public void poll(AlertProposer proposer) {
    if (!hasNewDoubt && (nowBeat == loggedInBeat || isLogging())) {
      return;
    }
    loggedInBeat = nowBeat;
    Map<String, Long> news = new TreeMap<>(beats);
    news.entrySet().removeIf(beat -> beat.getValue() <= alertLog.heardBeat(beat.getKey()));
    runs.forEach(
        (site, run) -> {
          if (!run.seconded && !hasEnded(run, nowBeat)) {
            news.remove(site);
            if (hasNewDoubt || !alertLog.doubtsReportsOf(site)) {
              news.put(site, Command.Heard.DOUBTED);
            }
          }
        });
    hasNewDoubt = false;
    ticket = news.isEmpty() ? null : proposer.propose(new Command.Heard(news));
  }
}
