package dev.insitu.coordinator.copy;

import com.google.protobuf.ByteString;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.state.CopiedPage;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.CopiedAllowance;
import dev.insitu.protocol.proto.CopyMark;
import dev.insitu.protocol.proto.CopyPiece;
import dev.insitu.protocol.proto.CopyQuestion;
import dev.insitu.protocol.proto.MessageBody;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers the questions of a {@link ShardTaker}. It sends nothing unasked. */
public final class ShardGiver {
  private record Answer(String to, CopyPiece piece) {}

  private final Holdings own;
  private final Workers workers;
  private final BiConsumer<String, Message> send;
  private final Predicate<String> isCongested;
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();

  /** By shard, the last piece that has yet to get room on its link. */
  private final Map<Integer, Answer> unsent = new LinkedHashMap<>();

  public ShardGiver(
      Holdings own,
      Workers workers,
      BiConsumer<String, Message> send,
      Predicate<String> isCongested) {
    this.isCongested = isCongested;
    this.own = own;
    this.workers = workers;
    this.send = send;
  }

  /**
   * A shard is given to the standby team while no heard site owes it a scan.
   *
   * @param held the shards that lack nothing which the active team has
   */
  public void receive(String from, CopyQuestion question, ClusterView view, long held, long nowMs) {
    int shard = question.getShard();
    CopyPiece.Builder piece =
        CopyPiece.newBuilder()
            .setShard(shard)
            .setCopy(question.getCopy())
            .setNumber(question.getNumber());
    long given = view.isStandby() ? held : view.assignment().owned();
    if (!view.standby().members().contains(from)
        || shard < 0
        || shard >= Shards.COUNT
        || !Shards.contains(given & own.dispatcher().owned() & ~own.recovery().unfinished(), shard)
        || question.getKeyForm() != CopiedPage.FORM
        || question.getSeats() != own.seats()
        || question.getSites() != own.streams().all().size()) {
      answers.add(new Answer(from, piece.build()));
      return;
    }
    own.dispatcher().followCatalog();
    own.dispatcher().dispatch(Shards.only(shard), nowMs);
    piece.setCatalog(own.dispatcher().catalogVersion());
    if (question.getNumber() == 0) {
      piece.addAllAllowances(allowances()).setAges(own.gaps().ages());
    }
    own.dispatcher()
        .shard(shard)
        .give(
            piece,
            Math.min(question.getMostBytes(), CopyPace.MOST_BYTES),
            mark(shard, nowMs),
            made -> handOn(from, made, !view.isStandby()));
  }

  /** Coding takes most of a copy's time, and no verdict is to wait for it. */
  private void handOn(String to, CopyPiece piece, boolean isDistant) {
    if (isDistant && piece.getRunsCount() > 0) {
      workers.executeDeferred(
          () -> answers.add(new Answer(to, PieceCodec.encode(piece, own.topology().beatMs()))));
    } else {
      answers.add(new Answer(to, piece));
    }
  }

  /**
   * Sends the pieces that the shards have made, as their links have room. Call it after the feed's
   * turn, without which no copy ends.
   */
  public void poll() {
    for (Answer answer; (answer = answers.poll()) != null; ) {
      CopyPiece piece = answer.piece();
      if (piece.getStage() == CopyPiece.Stage.KEYS) {
        unsent.put(piece.getShard(), answer);
      } else {
        send(answer.to(), piece.toBuilder().clearAllowances().clearAges().build());
      }
    }
    for (Iterator<Answer> each = unsent.values().iterator(); each.hasNext(); ) {
      Answer answer = each.next();
      if (!isCongested.test(answer.to())) {
        each.remove();
        send(answer.to(), MarkCursors.toLink(answer.piece()));
      }
    }
  }

  private void send(String to, CopyPiece piece) {
    send.accept(to, new Message.Envelope(MessageBody.newBuilder().setCopyPiece(piece).build()));
  }

  private CopyMark.Builder mark(int shard, long nowMs) {
    CopyMark.Builder mark = CopyMark.newBuilder().setBeat(own.topology().beatOf(nowMs));
    for (SiteStream stream : own.streams().all()) {
      mark.addCursors(stream.cursor).addClosedBeats(stream.closedBeat - mark.getBeat());
      if (Shards.contains(stream.unfinished(), shard) || stream.lacksInheritedReports()) {
        mark.addUnfinished(own.recovery().scansOf(stream, shard));
      }
    }
    return mark;
  }

  private List<CopiedAllowance> allowances() {
    AlikeAllowances alike = new AlikeAllowances();
    own.dispatcher().forEachAllowance(alike::add);
    return alike.groups.values().stream().map(CopiedAllowance.Builder::build).toList();
  }

  /** Most sites announce the same. There may be 200,000 announcements, so a run is hashed once. */
  private static final class AlikeAllowances {
    final Map<Statement.Allowance, CopiedAllowance.Builder> groups = new LinkedHashMap<>();
    private Statement.@Nullable Allowance last;
    private CopiedAllowance.Builder lastGroup = CopiedAllowance.newBuilder();

    void add(SiteId site, Statement.Allowance allowance) {
      if (!allowance.equals(last)) {
        last = allowance;
        lastGroup = groups.computeIfAbsent(allowance, AlikeAllowances::groupOf);
      }
      lastGroup.addSeats(site.seat());
    }

    private static CopiedAllowance.Builder groupOf(Statement.Allowance allowance) {
      ByteWriter out = new ByteWriter();
      Plain.writeStatement(out, allowance);
      return CopiedAllowance.newBuilder().setStatement(ByteString.copyFrom(out.toByteArray()));
    }
  }
}
