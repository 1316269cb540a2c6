package dev.insitu.server.alertlog;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.LogNote;
import dev.insitu.protocol.proto.RebootChecked;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Tells a reboot of the voters from a start on snapshots of their disks, which look the same.
 *
 * <p>The members of this gateway's sites are told in turn how far the log has come, and keep that
 * in memory only. So a member that has a note was not put back with the voters. Nothing is lost if
 * most members have one, and none is beyond the end that the log had at the reboot.
 */
final class RebootCheck {
  static final long TELL_EVERY_MS = 5_000;

  /** Each member gets a note once in so many steps at least, as it may have been restarted. */
  private static final int MOST_STEPS = 60;

  private static final long ASK_EVERY_MS = 500;

  /** The few members with the latest notes have so long to answer, and most of all have so long. */
  static final long LEAST_WAIT_MS = 3_000;

  static final long MOST_WAIT_MS = 30_000;

  private final AlertLogStateMachine state;
  private final AlertProposer proposer;
  private final Network network;
  private final Set<String> told = new HashSet<>();
  private final Map<String, LogNote> answers = new HashMap<>();
  private Optional<AlertProposer.Ticket> ticket = Optional.empty();
  private OptionalLong checked = OptionalLong.empty();
  private long begunMs;
  private long sentMs = Time.MIN_TIME;
  private int turn;

  /** The first notes may show no more than the disks did at the start, so the next can't wait. */
  private long firstIndex = Long.MAX_VALUE;

  RebootCheck(AlertLogStateMachine state, AlertProposer proposer, Network network) {
    this.state = state;
    this.proposer = proposer;
    this.network = network;
  }

  /**
   * Call it while the log is caught up.
   *
   * @param reached those of the members that have answered this gateway
   */
  void poll(List<String> members, Set<String> reached, long nowMs, long monotonicMs) {
    OptionalLong reboot = members.isEmpty() ? OptionalLong.empty() : state.uncheckedReboot();
    if (!reboot.equals(checked)) {
      checked = reboot;
      begunMs = monotonicMs;
      sentMs = Time.MIN_TIME;
      answers.clear();
      told.clear();
    }
    if (reboot.isPresent()) {
      check(reboot.getAsLong(), members, nowMs, monotonicMs);
    } else if (members.isEmpty()) {
      told.clear();
    } else if (state.catalog().level().allows(FeatureLevel.V15)) {
      tell(members, reached, monotonicMs);
    }
  }

  void receive(String member, LogNote note) {
    if (checked.isPresent()) {
      answers.put(member, note);
    }
  }

  private void tell(List<String> members, Set<String> reached, long monotonicMs) {
    if (told.isEmpty()) {
      firstIndex = state.appliedIndex();
    }
    boolean isFirstNews = state.appliedIndex() > firstIndex;
    if (isFirstNews) {
      firstIndex = Long.MAX_VALUE;
    }
    if (told.size() < members.size()) {
      reached.stream().filter(told::add).forEach(this::tell);
    }
    if (isFirstNews || monotonicMs - sentMs >= TELL_EVERY_MS) {
      sentMs = monotonicMs;
      for (int left = members.size(); left > 0; left -= MOST_STEPS) {
        turn = (turn + 1) % members.size();
        tell(members.get(turn));
      }
    }
  }

  private void tell(String member) {
    network.send(
        member, KeptNote.messageOf(LogNote.newBuilder().setIndex(state.appliedIndex()).build()));
  }

  private void check(long lastIndex, List<String> members, long nowMs, long monotonicMs) {
    if (monotonicMs - sentMs >= ASK_EVERY_MS) {
      sentMs = monotonicMs;
      members.stream()
          .filter(member -> !answers.containsKey(member))
          .forEach(
              member -> network.send(member, KeptNote.messageOf(LogNote.getDefaultInstance())));
    }
    answers.keySet().retainAll(new HashSet<>(members));
    long waitedMs = monotonicMs - begunMs;
    long outlived = answers.values().stream().filter(LogNote::hasIndex).count();
    boolean isShown = answers.values().stream().anyMatch(note -> note.getIndex() > lastIndex);
    boolean isSound = !isShown && 2 * outlived > members.size();
    boolean isDecided =
        isShown
            || !isSound && answers.size() == members.size()
            || waitedMs >= (isSound ? LEAST_WAIT_MS : MOST_WAIT_MS);
    if (isDecided && ticket.map(AlertProposer.Ticket::isDone).orElse(true)) {
      RebootChecked.Builder result =
          RebootChecked.newBuilder()
              .setLastIndex(lastIndex)
              .setMayHaveLost(!isSound)
              .setAtMs(nowMs);
      CommandBody body = CommandBody.newBuilder().setRebootChecked(result).build();
      ticket = Optional.of(proposer.propose(new Command.Envelope(body)));
    }
  }
}
