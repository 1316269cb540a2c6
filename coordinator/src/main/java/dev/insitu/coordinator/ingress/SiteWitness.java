package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Remembers the last beat that each of a gateway's sites has reported on. A site can't see that its
 * disks were rolled back, but it can see that its log ends before that beat.
 *
 * <p>For the gateway's successors the beats go into the alert log, along with each checkpoint and
 * as soon as a site is given up.
 */
public final class SiteWitness {
  private final AlertLogStateMachine alertLog;
  private final Map<String, Long> beats = new TreeMap<>();
  private long nowBeat = Long.MAX_VALUE;
  private Set<String> givenUp = Set.of();

  SiteWitness(AlertLogStateMachine alertLog) {
    this.alertLog = alertLog;
  }

  void note(String site, long beat) {
    beats.merge(site, beat, Math::max);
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

  /** Logs the beats at once if a site has just been given up. */
  public void follow(Set<String> unreachable, AlertProposer proposer) {
    if (!unreachable.equals(givenUp)) {
      if (!givenUp.containsAll(unreachable)) {
        log(proposer);
      }
      givenUp = Set.copyOf(unreachable);
    }
  }

  public void log(AlertProposer proposer) {
    Map<String, Long> news = new TreeMap<>(beats);
    news.entrySet().removeIf(beat -> beat.getValue() <= alertLog.heardBeat(beat.getKey()));
    if (!news.isEmpty()) {
      proposer.propose(new Command.Heard(news));
    }
  }
}
