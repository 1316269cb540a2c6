package dev.insitu.coordinator.copy;

import dev.insitu.coordinator.dispatch.Sieve;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.state.CopiedPage;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.CopyPiece;
import dev.insitu.protocol.proto.CopyQuestion;
import dev.insitu.protocol.proto.MessageBody;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills the shards of a standby member: from the teammate that holds one, or else from its active
 * owner. A shard is copied if it is not here, or if a site would have to be scanned for it that is
 * not among the {@link Repairs}. Those scans stay due, and are made if the team is promoted first.
 * A shard whose copy is unfinished by then is loaded from the sites.
 *
 * <p>A few shards are under way at once, each with one question at a time. The next is asked when
 * the last piece has been stored and there is room, so nothing can pile up.
 */
public final class ShardTaker implements Sieve {
  /** For each shard. It bounds the share of an owner's time that a copy takes on a fast line. */
  private static final long MOST_BYTES_PER_MS = 2_500;

  private static final long NOT_YET_INTERVAL_MS = 300;
  private static final long REPEAT_MS = Timeouts.ALERT_DEADLINE_MS;

  /** The questions for one {@link IncomingCopy}. */
  private static final class Transfer {
    final IncomingCopy copy;
    final String owner;
    final long id;
    int number;
    long askedMs = Time.MIN_TIME;
    long pauseMs;

    /** How often the next piece has been asked for. */
    int tries;

    volatile boolean isStoring;

    /** The piece that has come, once it has been decoded. */
    volatile @Nullable CopyPiece decoded;

    /** When the owner said that it has sent all. */
    long wholeMs = Time.MAX_TIME;

    Transfer(IncomingCopy copy, String owner, long id) {
      this.copy = copy;
      this.owner = owner;
      this.id = id;
    }
  }

  private final String node;
  private final Holdings own;
  private final Workers workers;
  private final BiConsumer<String, Message> send;
  private final Consumer<String> losses;
  private final PieceLimits limits;
  private final @Nullable Transfer[] transfers = new Transfer[Shards.COUNT];
  private long transferring;
  private final Repairs repairs = new Repairs();
  private CopyPace distantPace = new CopyPace();
  private final CopyPace nearPace = new CopyPace();

  /** The shards that this coordinator has in the standby team, and those that a teammate holds. */
  private long wanted;

  private long near;

  // By shard, the owners in the active team and in the standby.
  private List<String> owners = List.of();
  private List<String> teammates = List.of();
  private boolean isActive;
  private long epoch;
  private long epochMs = Time.MIN_TIME;

  private long held;
  private boolean anyWasScanning = true;

  /** Those that have been whole here at some time since they were acquired. */
  private long completed;

  /** For each site in turn, the shards that may lack some of it, as their active owners do too. */
  private final long[] excused;

  private long lastId = Long.MIN_VALUE;
  private int lastBegun;

  public ShardTaker(
      String node,
      Holdings own,
      Workers workers,
      BiConsumer<String, Message> send,
      Consumer<String> losses,
      PieceLimits limits) {
    this.losses = losses;
    this.node = node;
    this.own = own;
    this.workers = workers;
    this.send = send;
    this.limits = limits;
    this.excused = new long[own.streams().all().size()];
  }

  /** The shards with nothing to load or to copy. Each poll works them out. */
  public long held() {
    return held;
  }

  /** The instant up to which all heard sites have been read. */
  public long readMs(long nowMs) {
    long beat =
        own.streams().promptWatermark(Math.min(own.topology().beatOf(nowMs), repairs.sinceBeat()));
    return beat <= Message.Scan.EVERYTHING ? Time.MIN_TIME : own.topology().timeOf(beat);
  }

  /** Whether the site is to be asked for the reports that this standby has missed. */
  public boolean repairs(SiteId site) {
    return repairs.contains(own.streams().of(site));
  }

  private long findHeld() {
    long unfinished = Shards.NONE;
    boolean mayHaveExcused = anyWasScanning;
    anyWasScanning = !own.streams().scanning().isEmpty();
    int sites = mayHaveExcused || anyWasScanning ? excused.length : 0;
    for (int position = 0; position < sites; position++) {
      SiteStream stream = own.streams().all().get(position);
      long lacking = stream.unfinished();
      excused[position] = isActive ? lacking : excused[position] & lacking;
      if (!repairs.contains(stream)) {
        unfinished |= stream.heard ? lacking : lacking & ~excused[position];
      }
    }
    long begun =
        transfers()
            .filter(it -> it.copy.hasBegun())
            .mapToLong(it -> Shards.only(it.copy.shard))
            .sum();
    return own.dispatcher().owned() & ~unfinished & ~begun;
  }

  /** Drops the shards that have yet to be finished. */
  public void giveUpAll(long nowMs) {
    transfers().forEach(it -> giveUp(it, nowMs));
  }

  /** Call it when the view has changed, before any shard is assigned by it. */
  public void follow(ClusterView view, long nowMs) {
    wanted = view.standby().owned();
    isActive = view.assignment().active();
    epochMs = epoch == view.assignment().epoch() ? epochMs : nowMs;
    epoch = view.assignment().epoch();
    if (!owners.equals(view.assignment().owners())) {
      owners = view.assignment().owners();
      distantPace = new CopyPace();
    }
    teammates = view.standby().owners();
    near = Shards.NONE;
    Shards.forEach(
        wanted, it -> near |= teammates.get(it).equals(node) ? Shards.NONE : Shards.only(it));
    transfers()
        .filter(
            it ->
                !Shards.contains(wanted, it.copy.shard) || !it.owner.equals(giverOf(it.copy.shard)))
        .forEach(it -> giveUp(it, nowMs));
    if (!isActive) {
      // Without its lookups, a load that was only begun would gather open keys to no end.
      own.drop(~completed & ~transferring, nowMs);
    }
  }

  private String giverOf(int shard) {
    return (Shards.contains(near, shard) ? teammates : owners).get(shard);
  }

  private CopyPace paceOf(Transfer transfer) {
    return Shards.contains(near, transfer.copy.shard) ? nearPace : distantPace;
  }

  @Override
  public List<Statement> pass(SiteId site, Source source, List<Statement> statements) {
    if (transferring == Shards.NONE) {
      return statements;
    }
    int position = own.streams().positionOf(site);
    transfers().forEach(it -> it.copy.onTakenIn(position, source));
    List<Statement> passed = new ArrayList<>();
    for (Statement statement : statements) {
      Statement.OfKey ofKey = statement.ofKey();
      if (ofKey == null || admits(position, source, ofKey)) {
        passed.add(statement);
      }
    }
    return passed;
  }

  private boolean admits(int position, Source source, Statement.OfKey statement) {
    Transfer transfer = transfers[Shards.of(statement.key())];
    return transfer == null || transfer.copy.admits(position, source, statement);
  }

  public void receive(String from, CopyPiece piece, long nowMs) {
    Transfer transfer = transfers[Math.floorMod(piece.getShard(), Shards.COUNT)];
    if (transfer == null
        || !transfer.owner.equals(from)
        || transfer.id != piece.getCopy()
        || transfer.number != piece.getNumber()) {
      return;
    }
    if (transfer.tries == 1) {
      paceOf(transfer)
          .onAnswer(
              piece.getStage() == CopyPiece.Stage.KEYS && !IncomingCopy.endsKeys(piece),
              nowMs - transfer.askedMs);
    }
    transfer.tries = 0;
    transfer.pauseMs = NOT_YET_INTERVAL_MS;
    if (piece.getStage() == CopyPiece.Stage.UNKNOWN) {
      giveUp(transfer, nowMs);
    } else if (piece.getStage() == CopyPiece.Stage.WHOLE) {
      transfer.wholeMs = Math.min(transfer.wholeMs, nowMs);
    } else if (piece.getStage() == CopyPiece.Stage.KEYS
        && own.dispatcher().canRead(piece.getCatalog())) {
      transfer.number++;
      transfer.pauseMs = limits.bytes(paceOf(transfer).bytes()) / MOST_BYTES_PER_MS;
      transfer.isStoring = true;
      if (piece.getKeys().isEmpty()) {
        store(transfer, piece, nowMs);
      } else {
        workers.executeDeferred(() -> transfer.decoded = PieceCodec.decode(piece));
      }
    }
  }

  private static void store(Transfer transfer, CopyPiece piece, long nowMs) {
    transfer.decoded = null;
    transfer.copy.take(MarkCursors.fromLink(piece), () -> transfer.isStoring = false, nowMs);
  }

  public void poll(long nowMs) {
    transfers().forEach(it -> storeDecoded(it, nowMs));
    long unfinished = own.recovery().unfinished();
    transfers().forEach(it -> advance(it, unfinished, nowMs));
    repairs.update(own.streams(), own.topology(), wanted != Shards.NONE, nowMs);
    long before = held;
    held = findHeld();
    long lost = before & ~held & wanted;
    if (lost != Shards.NONE) {
      losses.accept(repairs.explainLoss(lost, own.streams()));
    }
    completed = (completed | held) & own.dispatcher().owned();
    long lacking =
        (Math.abs(nowMs - epochMs) < Timeouts.SPARED_MS ? near : wanted) & ~held & ~transferring;
    // The team is cold for as long as nobody in it has a shard.
    lacking = (lacking & ~near) == Shards.NONE ? lacking : lacking & ~near;
    long underWay = transfers().filter(it -> !it.copy.hasAllKeys()).count();
    int most = ((lacking & near) == Shards.NONE ? distantPace : nearPace).shards();
    for (; lacking != Shards.NONE && underWay < most; underWay++) {
      lastBegun =
          (lastBegun + 1 + Long.numberOfTrailingZeros(Long.rotateRight(lacking, lastBegun + 1)))
              % Shards.COUNT;
      lacking &= ~Shards.only(lastBegun);
      if (!giverOf(lastBegun).isEmpty()) {
        lastId = Math.max(lastId + 1, nowMs);
        transfers[lastBegun] =
            new Transfer(new IncomingCopy(lastBegun, own), giverOf(lastBegun), lastId);
        transferring |= Shards.only(lastBegun);
      }
    }
  }

  /** Call it about once a second in the standby team. */
  public void followCheckpoints() {
    Shards.forEach(
        own.dispatcher().owned() & ~transferring,
        shard -> {
          Command.Checkpoint logged = own.alertLog().checkpointOf(shard);
          if (logged.seats() == own.seats()) {
            own.dispatcher().shard(shard).followOwner(logged);
          }
        });
  }

  private void storeDecoded(Transfer transfer, long nowMs) {
    CopyPiece piece = transfer.decoded;
    if (piece != null && own.dispatcher().canRead(piece.getCatalog())) {
      store(transfer, piece, nowMs);
    } else if (piece != null) {
      giveUp(transfer, nowMs);
    }
  }

  private void advance(Transfer transfer, long unfinished, long nowMs) {
    IncomingCopy copy = transfer.copy;
    boolean isDue =
        Math.abs(nowMs - transfer.askedMs) >= (transfer.tries > 0 ? REPEAT_MS : transfer.pauseMs);
    if (copy.isBroken()
        // A copy that gets no further holds ever more statements.
        || !own.dispatcher().quota().mayWait(paceOf(transfer).shards() * copy.heldBytes())
        || (copy.hasBegun() && Shards.contains(unfinished, copy.shard))) {
      if (isDue) {
        giveUp(transfer, nowMs);
      }
    } else if (transfer.wholeMs == Time.MAX_TIME) {
      if (isDue && transfer.number == 0 && transfer.tries == 0 && transfer.pauseMs > 0) {
        // It was refused, and another shard has its turn.
        giveUp(transfer, nowMs);
      } else if (isDue && !transfer.isStoring && own.dispatcher().quota().hasRoomForCopy()) {
        ask(transfer, nowMs);
      }
    } else if (copy.isReached()) {
      copy.finish(nowMs);
      anyWasScanning = true;
      copy.lackedByOwner().forEach(position -> excused[position] |= Shards.only(copy.shard));
      end(copy.shard);
    } else if (Math.abs(nowMs - transfer.wholeMs) > Timeouts.PATIENCE_MS) {
      copy.skipLostReports();
      giveUp(transfer, nowMs);
    }
  }

  private void ask(Transfer transfer, long nowMs) {
    transfer.askedMs = nowMs;
    transfer.tries++;
    CopyQuestion.Builder question =
        CopyQuestion.newBuilder()
            .setShard(transfer.copy.shard)
            .setCopy(transfer.id)
            .setNumber(transfer.number)
            .setMostBytes(limits.bytes(paceOf(transfer).bytes()))
            .setKeyForm(CopiedPage.FORM)
            .setSeats(own.seats())
            .setSites(own.streams().all().size());
    send.accept(
        transfer.owner,
        new Message.Envelope(MessageBody.newBuilder().setCopyQuestion(question).build()));
  }

  private void giveUp(Transfer transfer, long nowMs) {
    if (transfer.copy.hasBegun()) {
      own.drop(Shards.only(transfer.copy.shard), nowMs);
    }
    end(transfer.copy.shard);
  }

  private void end(int shard) {
    transfers[shard] = null;
    transferring &= ~Shards.only(shard);
  }

  private Stream<Transfer> transfers() {
    return transferring == Shards.NONE
        ? Stream.empty()
        : Arrays.stream(transfers).filter(Objects::nonNull);
  }
}
