package dev.insitu.server.alertlog;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.LogMark;
import dev.insitu.protocol.message.Network;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Has the members of this gateway's sites remember how far the alert log has come. Voters whose
 * disks were all rolled back can't notice that by themselves, but a witness then holds the mark of
 * a record that the log lacks.
 *
 * <p>A mark is sealed with a secret that only the log has. So a witness can withhold its mark, but
 * can't make up a loss, and a true loss leaves one gap however often it is shown.
 */
final class LogWitnesses {
  /** One witness gets a new mark in each step, so the cost does not grow with the sites. */
  static final long STEP_MS = 500;

  private static final long ASK_AGAIN_MS = 2000;
  private static final String SEAL_ALGORITHM = "HmacSHA256";

  private final AlertLogStateMachine state;
  private final RecordLog records;
  private final AlertProposer proposer;
  private final Network network;

  /** The mark of each witness that has answered. One that was forged has no offset here. */
  private final Map<String, LogMark> held = new HashMap<>();

  private List<String> witnesses = List.of();
  private Optional<AlertProposer.Ticket> ticket = Optional.empty();
  private long checkedMs = Time.MIN_TIME;
  private long toldMs = Time.MIN_TIME;
  private long askedMs = Time.MIN_TIME;
  private int turn;

  LogWitnesses(AlertLogStateMachine state, AlertProposer proposer, Network network) {
    this.state = state;
    this.records = state.records();
    this.proposer = proposer;
    this.network = network;
  }

  /** Call it while the log is caught up, with the members that this coordinator speaks to. */
  void poll(Supplier<List<String>> members, long nowMs, long monotonicMs) {
    if (!ticket.map(AlertProposer.Ticket::isDone).orElse(true)) {
      return;
    }
    if (state.secret().isEmpty()) {
      SecureRandom random = new SecureRandom();
      ticket =
          Optional.of(proposer.propose(new Command.Secret(random.nextLong(), random.nextLong())));
    } else if (witnesses.isEmpty() || monotonicMs - checkedMs >= STEP_MS) {
      // A new gateway asks at once, so that a gap mostly comes before its first alert.
      checkedMs = monotonicMs;
      follow(members.get());
      askTheSilent(monotonicMs);
      ticket = missingRecord(nowMs).map(proposer::propose);
    } else if (monotonicMs - toldMs >= STEP_MS) {
      tellNext(monotonicMs);
    }
  }

  List<String> members() {
    return witnesses;
  }

  /** Those that have answered since they were last sent a mark. */
  Set<String> reached() {
    return held.keySet();
  }

  void receive(String member, LogMark mark) {
    if (witnesses.contains(member) && state.secret().isPresent()) {
      boolean genuine = mark.seal() == sealOf(mark.offset(), mark.checksum());
      held.put(member, genuine ? mark : new LogMark(LogMark.NONE.offset(), 0, mark.seal()));
      if (genuine && records.lacks(mark.offset(), mark.checksum())) {
        checkedMs = Time.MIN_TIME;
      }
    }
  }

  private void follow(List<String> members) {
    if (!witnesses.equals(members)) {
      witnesses = members;
      held.keySet().retainAll(members);
      askedMs = Time.MIN_TIME;
    }
  }

  private void askTheSilent(long monotonicMs) {
    if (monotonicMs - askedMs >= ASK_AGAIN_MS) {
      askedMs = monotonicMs;
      witnesses.stream()
          .filter(member -> !held.containsKey(member))
          .forEach(member -> network.send(member, Message.KeepMark.QUESTION));
    }
  }

  /** This coordinator may only be behind, so the log itself decides whether it is lost. */
  private Optional<Command> missingRecord(long nowMs) {
    return held.values().stream()
        .filter(mark -> records.lacks(mark.offset(), mark.checksum()))
        .max(Comparator.comparingLong(LogMark::offset))
        .map(mark -> new Command.Witnessed(mark.offset(), mark.checksum(), nowMs));
  }

  /** A witness gives up its mark only for one who names it, and so has checked it. */
  private void tellNext(long monotonicMs) {
    long offset = records.nextOffset() - 1;
    for (int tried = 0; tried < witnesses.size(); tried++) {
      turn = (turn + 1) % witnesses.size();
      String member = witnesses.get(turn);
      LogMark old = held.get(member);
      if (old != null && old.offset() < offset && !records.lacks(old.offset(), old.checksum())) {
        toldMs = monotonicMs;
        records.checksumOf(offset).ifPresent(checksum -> tell(member, old, offset, checksum));
        return;
      }
    }
  }

  private void tell(String member, LogMark old, long offset, long checksum) {
    LogMark mark = new LogMark(offset, checksum, sealOf(offset, checksum));
    // The mark may not arrive. Until the witness answers it is asked, and takes no other's turn.
    held.remove(member);
    network.send(member, new Message.KeepMark(mark, old.seal()));
  }

  private long sealOf(long offset, long checksum) {
    return sealOf(state.secret().orElseThrow(), offset, checksum);
  }

  static long sealOf(Command.Secret secret, long offset, long checksum) {
    try {
      Mac mac = Mac.getInstance(SEAL_ALGORITHM);
      mac.init(new SecretKeySpec(Rows.of(secret.high(), secret.low()), SEAL_ALGORITHM));
      return ByteBuffer.wrap(mac.doFinal(Rows.of(offset, checksum))).getLong();
    } catch (GeneralSecurityException unsupported) {
      throw new IllegalStateException("every JDK has " + SEAL_ALGORITHM, unsupported);
    }
  }
}
