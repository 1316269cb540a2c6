package dev.insitu.node.replication.disk;

import dev.insitu.node.replication.LogSettings;
import dev.insitu.node.replication.RatisOptions;
import dev.insitu.node.replication.election.VoteGate;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a member's files before Ratis opens them. Whatever is dropped here makes the disk an old
 * copy or an empty one, which the {@link VoteGate} allows for at every start.
 */
public final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
  private static final Pattern TERM = Pattern.compile("(?m)^term=(\\d{1,18})$");
  private static final Pattern VOTE = Pattern.compile("(?m)^votedFor=[\\w.-]*$");

  /** A file that can be read, but does not hold what it should. */
  static final class Damage extends IOException {
    Damage(Path file, String reason) {
      super(file + " is damaged: " + reason);
    }
  }

  private final LogSettings settings;
  private final LogFiles files;
  private TermIndex lastEntry = TermIndex.INITIAL_VALUE;
  private long soundBytes;

  public LogRepair(LogSettings settings, LogFiles files) {
    this.settings = settings;
    this.files = files;
  }

  public void run() throws IOException {
    Files.createDirectories(files.storage());
    try {
      check();
    } catch (Damage damage) {
      if (settings.others().isEmpty()) {
        throw damage;
      }
      LOG.error(
          "{}: {}. Moving the log to {} and rebuilding it from the other members",
          settings.self(),
          damage.getMessage(),
          files.damaged());
      FileUtils.deleteFully(files.damaged());
      Files.move(files.storage(), files.damaged());
      Files.createDirectories(files.storage());
    }
  }

  private void check() throws IOException {
    TermIndex marker = files.readMarker();
    // The members are in the settings and in the log, so this unchecked third copy is only a risk.
    Files.deleteIfExists(files.segments().resolve("raft-meta.conf"));
    List<LogSegmentPath> segments = listSegments();
    for (LogSegmentPath segment : segments) {
      long start = indexInName(segment, 1);
      boolean first = segment == segments.get(0);
      if (first ? start > marker.getIndex() + 1 : start != lastEntry.getIndex() + 1) {
        throw new Damage(segment.getPath(), "the entries before it are missing");
      }
      checkSegment(segment, segment == segments.get(segments.size() - 1));
    }
    if (lastEntry.getIndex() >= 0 && lastEntry.getIndex() < marker.getIndex()) {
      throw new Damage(files.markerFile(), "it lies beyond the end of the log");
    }
    if (!segments.isEmpty() || Files.exists(files.segments().resolve("raft-meta"))) {
      checkTerm(files.segments().resolve("raft-meta"));
    }
  }

  private List<LogSegmentPath> listSegments() throws IOException {
    if (Files.notExists(files.segments())) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(files.segments())) {
      return paths
          .map(LogSegmentPath::matchLogSegment)
          .filter(Objects::nonNull)
          .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
          .toList();
    }
  }

  private void checkSegment(LogSegmentPath segment, boolean last) throws IOException {
    Path file = segment.getPath();
    // Failing to open a file says nothing about its content, and must not count as damage.
    FileChannel.open(file, StandardOpenOption.READ).close();
    boolean open = file.getFileName().toString().contains("inprogress");
    soundBytes = 0;
    try {
      LogSegment.readSegmentFile(
          file.toFile(),
          segment.getStartEnd(),
          RatisOptions.RECORD_LIMIT,
          CorruptionPolicy.EXCEPTION,
          null,
          this::count);
    } catch (IOException | RuntimeException e) {
      if (!last || !open) {
        throw new Damage(file, "it cannot be read past entry " + lastEntry.getIndex());
      }
      cutTail(file);
    }
    if (!open && lastEntry.getIndex() != indexInName(segment, 2)) {
      throw new Damage(file, "it ends early, at entry " + lastEntry.getIndex());
    }
  }

  /** Segments are named log_FIRST-LAST, or log_inprogress_FIRST. */
  private static long indexInName(LogSegmentPath segment, int position) {
    return Long.parseLong(segment.getPath().getFileName().toString().split("\\D+")[position]);
  }

  private void count(LogEntryProto entry) {
    lastEntry = TermIndex.valueOf(entry);
    soundBytes += CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES;
  }

  /** A power cut can tear the last write on all members at once, so all before it must be kept. */
  private void cutTail(Path file) throws IOException {
    LOG.error(
        "{}: {} is torn after entry {}. Cutting it there, with a copy in {}",
        settings.self(),
        file,
        lastEntry.getIndex(),
        files.damaged());
    Files.createDirectories(files.damaged());
    Path copy = files.damaged().resolve("torn-segment");
    Files.deleteIfExists(copy);
    Files.copy(file, copy);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(soundBytes == 0 ? 0 : SegmentedRaftLogFormat.getHeaderLength() + soundBytes);
      channel.force(true);
    }
    if (soundBytes == 0) {
      Files.delete(file);
    }
  }

  private void checkTerm(Path file) throws IOException {
    String text = Files.notExists(file) ? "" : Files.readString(file, StandardCharsets.ISO_8859_1);
    Matcher term = TERM.matcher(text);
    if (!term.find() || !VOTE.matcher(text).find()) {
      throw new Damage(file, "it does not hold a term and a vote");
    }
  }
}
