package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the last beat that each of a gateway's sites has reported on. A site can't see that its
 * disks were rolled back, but it can see that its log ends before that beat.
 *
 * <p>For the gateway's successors the beats go into the alert log.
 */
public final class SiteWitness {
  private final AlertLogStateMachine alertLog;
  private final Map<String, Long> beats = new TreeMap<>();
  private long nowBeat = Long.MAX_VALUE;
  private long loggedInBeat;
  private AlertProposer.@Nullable Ticket ticket;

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

  /** Logs what is new, once in each beat. */
  public void poll(AlertProposer proposer) {
    if (nowBeat == loggedInBeat || (ticket != null && !ticket.isDone())) {
      return;
    }
    loggedInBeat = nowBeat;
    Map<String, Long> news = new TreeMap<>(beats);
    news.entrySet().removeIf(beat -> beat.getValue() <= alertLog.heardBeat(beat.getKey()));
    ticket = news.isEmpty() ? null : proposer.propose(new Command.Heard(news));
  }
}
