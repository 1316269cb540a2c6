package dev.insitu.replication.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogRecord;
import dev.insitu.replication.disk.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the library a {@link LogStore} for its entries, its term and its vote, and the snapshots.
 */
final class StorageAdapter extends DefaultJRaftServiceFactory {
  private final LogStore store;
  private final Consumer<Throwable> onFailure;

  private final SnapshotStorage snapshots;

  StorageAdapter(LogStore store, SnapshotStorage snapshots, Consumer<Throwable> onFailure) {
    this.snapshots = snapshots;
    this.store = store;
    this.onFailure = onFailure;
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return new Entries();
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return new TermAndVote();
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return snapshots;
  }

  private static LogRecord toRecord(LogEntry entry) {
    LogPosition position = new LogPosition(entry.getId().getTerm(), entry.getId().getIndex());
    return entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION
        ? new LogRecord(
            position, true, UTF_8.encode(new Configuration(entry.getPeers()).toString()))
        : new LogRecord(
            position, false, entry.getData() == null ? ByteBuffer.allocate(0) : entry.getData());
  }

  private static LogEntry toEntry(LogRecord record) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(record.position().index(), record.position().term()));
    if (record.listsMembers()) {
      String members = UTF_8.decode(record.payload().duplicate()).toString();
      entry.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
      entry.setPeers(JRaftUtils.getConfiguration(members).listPeers());
    } else {
      entry.setData(record.payload());
    }
    return entry;
  }

  private final class Entries implements LogStorage {
    @Override
    public boolean init(LogStorageOptions options) {
      for (LogRecord record : store.log.memberLists()) {
        LogEntry entry = toEntry(record);
        Configuration members = new Configuration(entry.getPeers());
        options
            .getConfigurationManager()
            .add(new ConfigurationEntry(entry.getId(), members, new Configuration()));
      }
      return true;
    }

    @Override
    public long getFirstLogIndex() {
      return store.log.firstIndex();
    }

    @Override
    public long getLastLogIndex() {
      return store.log.last().index();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
      try {
        return store.log.read(index).map(StorageAdapter::toEntry).orElse(null);
      } catch (IOException e) {
        onFailure.accept(e);
        // Null would be taken for term 0, which the library answers by truncating the log.
        throw new IllegalStateException(e);
      }
    }

    @Override
    @SuppressWarnings("deprecation")
    public long getTerm(long index) {
      LogEntry entry = getEntry(index);
      return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
      return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
      List<LogRecord> records = entries.stream().map(StorageAdapter::toRecord).toList();
      return records.isEmpty() || !store.change(() -> store.log.append(records))
          ? 0
          : records.size();
    }

    @Override
    public boolean truncatePrefix(long firstKept) {
      return store.change(() -> store.log.trimBefore(firstKept));
    }

    @Override
    public boolean truncateSuffix(long lastKept) {
      return store.truncateAfter(lastKept);
    }

    @Override
    public boolean reset(long nextIndex) {
      return truncateSuffix(0);
    }

    @Override
    public void shutdown() {}
  }

  private final class TermAndVote implements RaftMetaStorage {
    @Override
    public boolean init(RaftMetaStorageOptions options) {
      return true;
    }

    @Override
    public long getTerm() {
      return store.term();
    }

    @Override
    public PeerId getVotedFor() {
      return store.vote().isEmpty() ? PeerId.emptyPeer() : RaftNode.idOf(store.vote());
    }

    @Override
    public boolean setTerm(long term) {
      return setTermAndVotedFor(term, getVotedFor());
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
      return setTermAndVotedFor(getTerm(), candidate);
    }

    @Override
    public boolean setTermAndVotedFor(long term, PeerId candidate) {
      return store.saveTerm(term, candidate.isEmpty() ? "" : candidate.getIp());
    }

    @Override
    public void shutdown() {}
  }
}
