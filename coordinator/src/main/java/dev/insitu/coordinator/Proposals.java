package dev.insitu.coordinator;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.wire.CommandCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gathers commands into entries for the replicated log. Whoever proposes one also retries it. */
final class Proposals {
  private static final int COMMANDS_PER_ENTRY = 1024;

  /** The log refuses an entry of a few times this size, however often it is proposed. */
  private static final int BYTES_PER_ENTRY = 1 << 20;

  /** An entry that has not taken effect after this long is given up for lost. */
  private static final long PATIENCE_MS = 700;

  private final Function<byte[], CompletableFuture<?>> log;
  private final List<Command> gathered = new ArrayList<>();
  private Ticket ticket = new Ticket();
  private int gatheredBytes;

  /** Follows the entry that a command went into. */
  static final class Ticket {
    private @Nullable CompletableFuture<?> append;
    private long sentMs;

    /** Whether it is time to propose again whatever has not taken effect. */
    boolean isSpent(long nowMs) {
      return append != null
          && (append.isCompletedExceptionally() || Math.abs(nowMs - sentMs) > PATIENCE_MS);
    }
  }

  Proposals(Function<byte[], CompletableFuture<?>> log) {
    this.log = log;
  }

  Ticket add(Command command, long nowMs) {
    int bytes = CommandCodec.encode(List.of(command)).length;
    if (gathered.size() == COMMANDS_PER_ENTRY || gatheredBytes + bytes > BYTES_PER_ENTRY) {
      flush(nowMs);
    }
    gathered.add(command);
    gatheredBytes += bytes;
    return ticket;
  }

  void flush(long nowMs) {
    if (!gathered.isEmpty()) {
      ticket.sentMs = nowMs;
      ticket.append = log.apply(CommandCodec.encode(gathered));
      ticket = new Ticket();
      gathered.clear();
      gatheredBytes = 0;
    }
  }
}
