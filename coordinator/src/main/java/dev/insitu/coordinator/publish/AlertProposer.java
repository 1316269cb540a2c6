package dev.insitu.coordinator.publish;

import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.protocol.codec.Abridging;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.proto.CommandBody;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gathers commands into entries of the replicated log. Safe for concurrent use.
 *
 * <p>The log is first in, first out, so a flood must wait here and not in it. Each rule's alerts
 * are a flow, and so is each other kind of command. A small window bounds the bytes in flight, from
 * the append until this coordinator has applied the entry. Any flow may fill it, but one that has
 * less than an equal share in flight may always send. So an alert of a quiet rule goes out with the
 * next flush, behind little more than one window.
 *
 * <p>Nothing is retried and nothing times out. Whoever proposed a command looks at the state again
 * once its {@link Ticket} is done, and proposes what is then still due.
 *
 * <p>What the sites have sent is the exception: the {@link Outbox} sends it until the log has it,
 * in a window of its own. An alert shows its key's events, so its entry also has those that are not
 * logged yet.
 */
public final class AlertProposer implements Proposer {
  /**
   * What all evaluating coordinators together may have in flight. At 350 ms from append to apply,
   * it carries 5,000 alerts a second of 600 bytes each. Applying it takes at most about 150 ms.
   */
  public static final int WINDOW_BYTES = 1 << 20;

  /** What the flows may have waiting between them before they are reported as full. */
  static final int QUEUE_BYTES = 2 * WINDOW_BYTES;

  /** A window is many entries, so that sending, syncing and applying overlap. */
  private static final int ENTRY_BYTES = WINDOW_BYTES / 16;

  /**
   * The widest window for blocks is so many times smaller. It carries about 70,000 events a second.
   */
  private static final int BLOCK_WINDOW_DIVISOR = 2;

  /** What a name takes in an entry that has spelled it. */
  private static final int BYTES_PER_NAME = 2;

  /** In place of a position, for a command that needs no {@link Command.Fence}. */
  public static final long UNFENCED = Long.MAX_VALUE;

  /** While appends fail, blocks are tried again after ever more flushes, up to so many. */
  private static final int LONGEST_PAUSE = 32;

  /** Follows one command. */
  public static final class Ticket {
    private volatile boolean done;

    /**
     * Whether the command has been applied here, or its append has failed. Ask this before reading
     * the state machine: if the command then shows no effect, it was refused or may be lost.
     */
    public boolean isDone() {
      return done;
    }

    void end() {
      done = true;
    }
  }

  private static final class Flow {
    final Queue<Proposal> queued = new ArrayDeque<>();
    long queuedBytes;
    long bytesInFlight;

    /**
     * Pending windows come by the ten thousand when a team is promoted or another site is lost. No
     * deadline depends on them, so they get no more room ahead of an alert than blocks do.
     */
    boolean hasNext(int mostPendingBytes) {
      return !queued.isEmpty()
          && (bytesInFlight < mostPendingBytes
              || !(queued.element().command() instanceof Command.Pending));
    }

    /**
     * An entry costs six datagrams, so what no deadline depends on waits for one that goes anyway.
     */
    boolean needsEntry() {
      Command next = queued.isEmpty() ? null : queued.element().command();
      if (next instanceof Command.Pending) {
        return bytesInFlight == 0 || queuedBytes >= ENTRY_BYTES;
      }
      return next != null
          && !(next instanceof Command.Checkpoint || next instanceof Command.Settled)
          && !(next instanceof Command.Envelope envelope && envelope.body().hasRejections());
    }
  }

  private record Proposal(
      Flow flow, Command command, int bytes, Ticket ticket, Outbox.Shown shown, Premises premises) {
    long readPosition() {
      return premises.readPosition();
    }

    boolean isAlert() {
      return command instanceof Command.Alert alert && !alert.revision();
    }

    boolean isRevision() {
      return command instanceof Command.Alert alert && alert.revision();
    }
  }

  private static final class Entry {
    final byte[] bytes;
    final List<Proposal> proposals;
    final Outbox.Taken taken;
    boolean isCopied;
    long appendedMs;

    Entry(List<Proposal> proposals, Outbox.Taken taken) {
      this.bytes = encode(proposals, taken);
      this.proposals = proposals;
      this.taken = taken;
    }
  }

  private final Function<byte[], CompletableFuture<?>> log;
  private final int windowBytes;
  private final BlockWindow blockWindow;

  /** The flows that have commands queued or in flight, by rule name or by kind of command. */
  private final Map<Object, Flow> flows = new LinkedHashMap<>();

  private final List<Entry> inFlight = new ArrayList<>();
  private final Outbox outbox = new Outbox();

  // In flushes: the last pause of the blocks, and what is left of it.
  private int pause;
  private int pauseLeft;

  /** For a coordinator that evaluates alone. */
  public AlertProposer(Function<byte[], CompletableFuture<?>> log) {
    this(log, 1);
  }

  /**
   * @param log appends an entry. Its result must fail if the entry may never be committed.
   * @param proposers how many coordinators evaluate at once, and so share the window
   */
  public AlertProposer(Function<byte[], CompletableFuture<?>> log, int proposers) {
    this.log = log;
    this.windowBytes = WINDOW_BYTES / proposers;
    this.blockWindow = new BlockWindow(windowBytes / BLOCK_WINDOW_DIVISOR);
  }

  /** Call it before each poll or flush. */
  public synchronized void setTime(long nowMs) {
    blockWindow.setTime(nowMs);
    if (!inFlight.isEmpty()) {
      blockWindow.onWaiting(inFlight.get(0).appendedMs);
    }
  }

  private synchronized int roomForBlocks() {
    return blockWindow.bytes(outbox.fullness());
  }

  @Override
  public Outbox outbox() {
    return outbox;
  }

  @Override
  public void record(Outbox.Part part) {
    outbox.add(part);
  }

  @Override
  public Ticket propose(Command command) {
    List<String> keys =
        command instanceof Command.Pending pending
            ? pending.windows().stream().map(PendingWindow::key).toList()
            : List.of();
    return propose(command, () -> Outbox.Shown.of(keys), new Premises(UNFENCED, Premises.ALONE));
  }

  @Override
  public Ticket propose(Command command, Supplier<Outbox.Shown> shown, Premises premises) {
    Outbox.Shown events = shown.get();
    int bytes = bytesOf(command);
    Object name = flowOf(command);
    Ticket ticket = new Ticket();
    synchronized (this) {
      Flow flow = flows.computeIfAbsent(name, unused -> new Flow());
      flow.queued.add(new Proposal(flow, command, bytes, ticket, events, premises));
      flow.queuedBytes += bytes;
    }
    return ticket;
  }

  /** What it adds to an entry. That spells each site's name once, however many alerts name it. */
  private static int bytesOf(Command command) {
    Command bare = command;
    int named = 0;
    if (command instanceof Command.Alert alert) {
      named = alert.unheard().size();
      bare = alert.withUnheard(List.of());
    } else if (command instanceof Command.Counted it) {
      named = it.window().unheard().size();
      Command.Alert window = it.window().withUnheard(List.of());
      bare = new Command.Counted(window, it.part(), it.parts(), it.events(), it.inBlocks());
    }
    return CommandCodec.encode(List.of(bare)).length + BYTES_PER_NAME * named;
  }

  /** The events of a window go with its alert, unless they would hold up the rule's others. */
  private static Object flowOf(Command command) {
    if (command instanceof Command.Counted counted && counted.parts() == 1) {
      return counted.window().rule();
    }
    return command instanceof Command.Alert alert ? alert.rule() : CommandRouter.kindOf(command);
  }

  @Override
  public synchronized boolean isFull(String rule) {
    Flow flow = flows.get(rule);
    return flow != null && flow.queuedBytes * flows.size() >= QUEUE_BYTES;
  }

  /** The encoded size of all that is queued or in flight. */
  public synchronized long backlogBytes() {
    return flows.values().stream().mapToLong(flow -> flow.queuedBytes + flow.bytesInFlight).sum();
  }

  /** The same as {@link #poll}, but the outbox does not gather any longer. Call it once a beat. */
  public void flush() {
    outbox.release();
    send(true);
  }

  /** Appends what the flows' shares allow. Call it every few milliseconds. */
  public void poll() {
    send(false);
  }

  private void send(boolean endsBeat) {
    for (List<Proposal> proposals : takeSendable(endsBeat)) {
      append(proposals, outbox.takeAll(proposals.stream().map(Proposal::shown).toList()));
    }
    if (!pausesBlocks()) {
      Stream.generate(() -> outbox.takeNext(roomForBlocks()))
          .takeWhile(taken -> !taken.parts().isEmpty())
          .toList()
          .forEach(taken -> append(List.of(), taken));
    }
  }

  private static byte[] encode(List<Proposal> proposals, Outbox.Taken taken) {
    List<Command> commands = new ArrayList<>(taken.commands());
    long fence =
        proposals.stream()
            .filter(it -> !it.isRevision())
            .mapToLong(Proposal::readPosition)
            .min()
            .orElse(UNFENCED);
    if (fence != UNFENCED) {
      commands.add(new Command.Fence(fence));
    }
    for (Proposal proposal : proposals) {
      if (proposal.isRevision() && proposal.readPosition() != UNFENCED) {
        commands.add(
            new Command.Envelope(
                CommandBody.newBuilder().setRevises(proposal.readPosition()).build()));
      } else if (proposal.premises().followsMs() != Premises.ALONE) {
        commands.add(
            new Command.Envelope(
                CommandBody.newBuilder().setFollowsMs(proposal.premises().followsMs()).build()));
      }
      commands.add(proposal.command());
    }
    return CommandCodec.encode(commands);
  }

  private void append(List<Proposal> proposals, Outbox.Taken taken) {
    Entry entry = new Entry(proposals, taken);
    synchronized (this) {
      inFlight.add(entry);
      entry.appendedMs = blockWindow.nowMs();
    }
    log.apply(entry.bytes)
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                finish(sent -> sent == entry, false);
              }
            });
  }

  /**
   * Copies the alerts in flight, once each, into entries that hold only them and their events. All
   * of that may reach the log twice, as it does from two owners.
   */
  synchronized List<byte[]> copyAlertsInFlight() {
    List<byte[]> copies = new ArrayList<>();
    for (Entry entry : inFlight) {
      if (!entry.isCopied && entry.proposals.stream().anyMatch(Proposal::isAlert)) {
        List<Proposal> own =
            entry.proposals.stream()
                .filter(it -> it.isAlert() || it.command() instanceof Command.Counted)
                .toList();
        copies.add(encode(own, entry.taken));
      }
      entry.isCopied = true;
    }
    return copies;
  }

  /** Appends another coordinator's copy. Nobody waits for the outcome. */
  void appendForAnother(byte[] entry) {
    var unused = log.apply(entry);
  }

  private synchronized boolean pausesBlocks() {
    pauseLeft = Math.max(0, pauseLeft - 1);
    return pauseLeft > 0;
  }

  /**
   * Call it after the state machine has applied any entry. An entry is recognized by its bytes,
   * which saves sending an id between coordinators. It may have been abridged on its way.
   */
  public void onApplied(byte[] entry) {
    finish(
        Abridging.isAbridged(entry)
            ? sent -> Abridging.printOf(sent.bytes).equals(Abridging.printOf(entry))
            : sent -> Arrays.equals(sent.bytes, entry),
        true);
  }

  /** Call it after the state machine has loaded a snapshot, which may cover entries in flight. */
  public void onSnapshotLoaded() {
    finish(sent -> true, false);
  }

  /** The commands to send now, entry by entry. The shortest queues go first. */
  private synchronized List<List<Proposal>> takeSendable(boolean endsBeat) {
    if (!endsBeat && flows.values().stream().noneMatch(Flow::needsEntry)) {
      return List.of();
    }
    List<Flow> inOrder = new ArrayList<>(flows.values());
    inOrder.sort(Comparator.comparingLong(flow -> flow.queuedBytes));
    List<List<Proposal>> entries = new ArrayList<>();
    long total = inOrder.stream().mapToLong(flow -> flow.bytesInFlight).sum();
    int entryBytes = ENTRY_BYTES;
    for (Flow flow : inOrder) {
      while (flow.hasNext(blockWindow.bytes(0))
          && (total < windowBytes || flow.bytesInFlight * flows.size() < windowBytes)) {
        if (entryBytes >= ENTRY_BYTES) {
          entries.add(new ArrayList<>());
          entryBytes = 0;
        }
        Proposal next = flow.queued.remove();
        entries.get(entries.size() - 1).add(next);
        entryBytes += next.bytes;
        total += next.bytes;
        flow.queuedBytes -= next.bytes;
        flow.bytesInFlight += next.bytes;
      }
    }
    return entries;
  }

  private synchronized void finish(Predicate<Entry> isOver, boolean applied) {
    for (var entries = inFlight.iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (isOver.test(entry)) {
        entries.remove();
        outbox.finish(entry.taken, applied);
        if (applied) {
          blockWindow.onCommitted(entry.appendedMs, entry.bytes.length);
        }
        if (applied || pauseLeft == 0) {
          pause = applied ? 0 : Math.min(LONGEST_PAUSE, 2 * pause + 2);
          pauseLeft = pause;
        }
        for (Proposal proposal : entry.proposals) {
          proposal.flow.bytesInFlight -= proposal.bytes;
          proposal.ticket.end();
        }
      }
    }
    flows.values().removeIf(flow -> flow.queuedBytes + flow.bytesInFlight == 0);
  }
}
