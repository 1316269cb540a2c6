package dev.insitu.replication.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consecutive entries in {@link Segment} files, each named after its first index. Every change is
 * durable when its call returns. One thread changes the log, and any may read it.
 */
public final class SegmentedLog implements AutoCloseable {
  static final int SEGMENT_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(SegmentedLog.class);
  private static final String PREFIX = "segment-";

  private final LogFolder folder;
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private final List<LogRecord> memberLists = new ArrayList<>();
  private volatile LogPosition last = LogPosition.NONE;

  SegmentedLog(LogFolder folder) {
    this.folder = folder;
  }

  /**
   * Checks every record, and cuts the log at the first damage. That makes the disk an old copy,
   * which the vote gate allows for. All before the damage is kept, because a power cut may tear the
   * last write on every member at once. Damage that sound entries follow is no such tear, and the
   * disk is then no longer intact.
   *
   * @param hasPeers without them, only the last segment may be cut
   */
  void load(boolean hasPeers) throws IOException {
    List<Path> files = filesIn(folder);
    for (int i = 0; i < files.size(); i++) {
      Path file = files.get(i);
      long first = firstIndexOf(file);
      Segment segment = new Segment(file, first);
      segments.put(first, segment);
      boolean isLast = i == files.size() - 1;
      if (!segment.load(this::loaded)
          || (!isLast && !files.get(i + 1).equals(pathOf(segment.nextIndex())))) {
        var damage = new DamagedFileException(file, "it ends before entry " + segment.nextIndex());
        if (!isLast && !hasPeers) {
          throw damage;
        }
        LOG.error(
            "{}. Cutting the log there, with a copy in {}", damage.getMessage(), folder.damaged());
        folder.keepCopy(file);
        if (!isLast || segment.hasRecordsAfterDamage()) {
          new IntactMark(folder, false).remove();
        }
        for (int later = files.size() - 1; later > i; later--) {
          Files.move(files.get(later), folder.damaged().resolve(files.get(later).getFileName()));
        }
        break;
      }
    }
    // This also syncs whatever a killed process had written but not yet synced.
    truncateAfter(last.index());
  }

  /** The first index in a log that is not open, unless it is empty. */
  public static Optional<Long> firstIndexIn(LogFolder folder) throws IOException {
    return filesIn(folder).stream().findFirst().map(SegmentedLog::firstIndexOf);
  }

  private static List<Path> filesIn(LogFolder folder) throws IOException {
    return LogFolder.list(folder.current()).stream()
        .filter(path -> path.getFileName().toString().matches(PREFIX + "\\d{18}"))
        .toList();
  }

  private static long firstIndexOf(Path file) {
    return Long.parseLong(file.getFileName().toString().substring(PREFIX.length()));
  }

  private void loaded(LogRecord record) {
    last = record.position();
    if (record.listsMembers()) {
      ByteBuffer copy =
          ByteBuffer.allocate(record.payload().remaining()).put(record.payload().duplicate());
      memberLists.add(new LogRecord(last, true, copy.flip()));
    }
  }

  /** The entries that list the members, as of the time at which the log was opened. */
  public List<LogRecord> memberLists() {
    return memberLists.stream().filter(entry -> entry.position().index() <= last.index()).toList();
  }

  /** The first index that is held, or 1 if none is. */
  public long firstIndex() {
    Map.Entry<Long, Segment> first = segments.firstEntry();
    return first == null ? 1 : first.getKey();
  }

  /** The last entry that is synced. */
  public LogPosition last() {
    return last;
  }

  /** Empty if the log does not hold this entry. */
  public Optional<LogRecord> read(long index) throws IOException {
    Map.Entry<Long, Segment> segment = segments.floorEntry(index);
    return segment == null ? Optional.empty() : segment.getValue().read(index);
  }

  public void append(List<LogRecord> records) throws IOException {
    long first = records.get(0).position().index();
    Segment open = segments.isEmpty() ? null : segments.lastEntry().getValue();
    if (open != null && first != open.nextIndex()) {
      throw new IOException("entry " + first + " can't follow entry " + last.index());
    }
    if (open == null || open.size() >= SEGMENT_BYTES) {
      open = new Segment(pathOf(first), first);
      segments.put(first, open);
      LogFolder.sync(folder.current());
    }
    for (LogRecord record : records) {
      open.append(record);
    }
    folder.sync(open);
    last = records.get(records.size() - 1).position();
  }

  /** Puts a sound copy of a committed entry in place of a damaged one. Any thread may call it. */
  void repair(LogRecord record) throws IOException {
    Map.Entry<Long, Segment> segment = segments.floorEntry(record.position().index());
    if (segment != null) {
      segment.getValue().overwrite(record);
      folder.sync(segment.getValue());
    }
  }

  /** Whether the record has the size of the one that it is to {@link #repair}. */
  boolean fits(LogRecord record) {
    Map.Entry<Long, Segment> segment = segments.floorEntry(record.position().index());
    return segment != null && segment.getValue().sizeOf(record.position().index()) == record.size();
  }

  public void truncateAfter(long index) throws IOException {
    for (Segment later : segments.tailMap(index, false).descendingMap().values()) {
      delete(later);
    }
    if (!segments.isEmpty()) {
      Segment open = segments.lastEntry().getValue();
      open.truncateFrom(index + 1);
      open.sync();
    }
    last = read(index).map(LogRecord::position).orElse(LogPosition.NONE);
  }

  /** Deletes the segments that lie wholly before this index. */
  public void trimBefore(long index) throws IOException {
    for (Segment earlier : segments.headMap(index).values()) {
      if (earlier.nextIndex() <= index) {
        delete(earlier);
      }
    }
    if (segments.isEmpty()) {
      last = LogPosition.NONE;
    }
  }

  /** Each deletion is synced, so that a power cut can't leave a gap between segments. */
  private void delete(Segment segment) throws IOException {
    segments.remove(segment.firstIndex);
    segment.close();
    Files.delete(segment.path);
    LogFolder.sync(folder.current());
  }

  private Path pathOf(long firstIndex) {
    return folder.current().resolve(PREFIX + "%018d".formatted(firstIndex));
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }
}
