package dev.insitu.replication;

import dev.insitu.protocol.message.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** A replica that keeps the text of its entries, and answers each with its index. */
final class Tape implements ReplicatedLog.Replica {
  static final String POISON = "poison";
  static final String RESTORED = "restored";
  static final String REBOOTED = "rebooted";

  final NavigableMap<Long, String> entries = new ConcurrentSkipListMap<>();
  final AtomicLong steps = new AtomicLong();
  final AtomicInteger resets = new AtomicInteger();
  final AtomicInteger loads = new AtomicInteger();
  final AtomicInteger askedForIncarnation = new AtomicInteger();

  /** For each generation but the first, the texts that came before it. */
  final List<List<String>> beforeGenerations = new CopyOnWriteArrayList<>();

  /** Whether it has the log record a restore, as the coordinators do. */
  boolean recordsRestores;

  /** Whether the entry for a restore is one that the log never takes. */
  volatile boolean failsToRecordRestores;

  final AtomicInteger snapshotsBegun = new AtomicInteger();
  volatile CompletableFuture<?> snapshotsMayBeWritten = CompletableFuture.completedFuture(null);
  volatile boolean snapshotDamaged;

  /** What it says of itself as a site does. */
  volatile Optional<Message.Incarnation> incarnation = Optional.empty();

  /** What it keeps of trimmed entries. */
  volatile String carried = "";

  /** Files that never change, which each snapshot links to, as one of a database does. */
  volatile List<Path> tables = List.of();

  volatile boolean leading;
  BiConsumer<Long, String> onApply = (index, text) -> {};

  @Override
  public long steps() {
    return steps.get();
  }

  @Override
  public synchronized byte[] apply(long index, byte[] entry) {
    String text = new String(entry, StandardCharsets.UTF_8).trim();
    if (text.equals(POISON) || entries.ceilingKey(index) != null) {
      throw new IllegalStateException("cannot apply " + text + " at " + index);
    }
    entries.put(index, text);
    onApply.accept(index, text);
    return Long.toString(index).getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public void reset() {
    entries.clear();
    carried = "";
    resets.incrementAndGet();
  }

  @Override
  public Optional<byte[]> restoreEntry(long lastIndex) {
    if (failsToRecordRestores) {
      return Optional.of(new byte[(int) RaftLog.MAX_IN_FLIGHT_BYTES + 1]);
    }
    return recordsRestores ? Optional.of(Group.bytes(RESTORED)) : Optional.empty();
  }

  @Override
  public Optional<byte[]> rebootEntry(long lastIndex, long generation) {
    return restoreEntry(lastIndex).map(restored -> Group.bytes(REBOOTED));
  }

  @Override
  public void onGeneration(long generation) {
    beforeGenerations.add(texts());
  }

  @Override
  public Optional<Message.Incarnation> incarnation() {
    askedForIncarnation.incrementAndGet();
    return incarnation;
  }

  @Override
  public void onLeadership(boolean leading) {
    if (leading == this.leading) {
      throw new IllegalStateException("told twice that leading is " + leading);
    }
    this.leading = leading;
  }

  @Override
  public CompletableFuture<Long> saveSnapshot(Path folder) {
    snapshotsBegun.incrementAndGet();
    return snapshotsMayBeWritten.thenApply(may -> write(folder));
  }

  private synchronized long write(Path folder) {
    try {
      Files.write(
          folder.resolve("tape"), entries.entrySet().stream().map(Object::toString).toList());
      for (Path table : tables) {
        Files.createLink(folder.resolve(table.getFileName()), table);
      }
      return entries.isEmpty() ? 0 : entries.lastKey();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void saveCarried(Path folder) throws IOException {
    if (!carried.isEmpty()) {
      Files.writeString(folder.resolve("carried"), carried);
    }
  }

  @Override
  public void loadCarried(Path folder) {
    try {
      carried = Files.readString(folder.resolve("carried"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void loadSnapshot(long index, Path folder) {
    entries.clear();
    loads.incrementAndGet();
    try {
      for (String line : Files.readAllLines(folder.resolve("tape"))) {
        entries.put(Long.parseLong(line.split("=")[0]), line.split("=")[1]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void onSnapshotDamaged(IOException damage) {
    snapshotDamaged = true;
  }

  List<String> texts() {
    return List.copyOf(entries.values());
  }
}
