package dev.insitu.alertlog.list;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.list.ListVersions;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The rows of one list in the store. Any thread may read them. */
public final class ListRows {
  /** The rows that one scan takes. */
  private static final int PAGE_ROWS = 256;

  private static final byte[] NOTHING = {};

  /** What was being read has been replaced. */
  public static final class Replaced extends RuntimeException {
    private Replaced() {
      super("the list has been replaced", null, false, false);
    }
  }

  private final KeyValueStore store;
  private final String list;

  ListRows(KeyValueStore store, String list) {
    this.store = store;
    this.list = list;
  }

  /** Those of every list in a store. */
  public static List<ListRows> all(KeyValueStore store) {
    List<ListRows> lists = new ArrayList<>();
    byte[] heads = new ListRows(store, "").headKey();
    store.scan(
        STATE,
        heads,
        join(heads, afterAll()),
        (key, row) ->
            lists.add(new ListRows(store, Protos.parse(ListHead.parser(), row).getName())));
    return lists;
  }

  // The keys. Each kind of row has a prefix of its own.

  /** A piece, by run and number. */
  byte[] pieceKey(long... runAndNumber) {
    return Rows.of(prefix("piece"), runAndNumber);
  }

  /** The number of a piece, by run and by its last entry. */
  byte[] indexKey(long run, byte[] lastEntry) {
    return join(Rows.of(prefix("index"), run), lastEntry);
  }

  /** The last edit of an entry, by entry. */
  byte[] editKey(byte[] entry) {
    return join(prefix("edit"), entry);
  }

  /** The same, by the number of its version. */
  byte[] feedKey(long version, byte[] entry) {
    return join(Rows.of(prefix("feed"), version), entry);
  }

  /** The same, by its expiry. */
  byte[] expiryKey(long expiresMs, byte[] entry) {
    return join(Rows.of(prefix("expiry"), expiresMs), entry);
  }

  /** An entry of an upload that has a reason or an expiry, by upload and entry. */
  private byte[] noteKey(long upload, byte[] entry) {
    return join(Rows.of(prefix("note"), upload), entry);
  }

  /** The same, by its expiry, until that has been carried out. */
  private byte[] dueKey(long upload, long expiresMs, byte[] entry) {
    return join(Rows.of(prefix("due"), upload, expiresMs), entry);
  }

  /** The run of the entries that an upload has removed, by that instant and the run's id. */
  byte[] leftOutKey(long... removedMsAndRun) {
    return Rows.of(prefix("left out"), removedMsAndRun);
  }

  byte[] versionKey(long number) {
    return Rows.of(prefix("version"), number);
  }

  byte[] headKey() {
    return Rows.of("list head/" + list);
  }

  private byte[] prefix(String kind) {
    return Rows.of("list " + kind + "/" + list + "/");
  }

  static byte[] join(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }

  /** Comes after every entry, since UTF-8 has no such byte. */
  static byte[] afterAll() {
    return new byte[] {(byte) 0xFF};
  }

  // Writing.

  /** Replaces the last edit of an entry, under each of its keys. */
  void write(Batch batch, ListEntry edit) {
    byte[] entry = edit.getTextBytes().toByteArray();
    ListEntry old = editRow(entry);
    if (old != null) {
      batch.delete(STATE, feedKey(old.getVersion().getNumber(), entry));
      batch.delete(STATE, expiryKey(old.getExpiresMs(), entry));
    }
    byte[] row = edit.toByteArray();
    batch.put(STATE, editKey(entry), row);
    batch.put(STATE, feedKey(edit.getVersion().getNumber(), entry), row);
    if (edit.hasExpiresMs()) {
      batch.put(STATE, expiryKey(edit.getExpiresMs(), entry), row);
    }
  }

  void writeNote(Batch batch, long upload, ListEntry note) {
    byte[] entry = note.getTextBytes().toByteArray();
    byte[] row = note.toByteArray();
    batch.put(STATE, noteKey(upload, entry), row);
    if (note.hasExpiresMs()) {
      batch.put(STATE, dueKey(upload, note.getExpiresMs(), entry), row);
    }
  }

  /** Takes one of those that {@link #expiring} has given. */
  void dropExpiry(Batch batch, ListHead head, ListEntry expired) {
    byte[] entry = expired.getTextBytes().toByteArray();
    boolean isUploaded =
        !expired.hasVersion() || expired.getVersion().equals(head.getBaseVersion());
    batch.delete(
        STATE,
        isUploaded
            ? dueKey(head.getBase().getId(), expired.getExpiresMs(), entry)
            : expiryKey(expired.getExpiresMs(), entry));
  }

  /** Drops a run with an even id, and the next. */
  void dropRun(Batch batch, long run) {
    batch.deleteRange(STATE, pieceKey(run), pieceKey(run + 2));
    batch.deleteRange(STATE, indexKey(run, NOTHING), indexKey(run + 2, NOTHING));
  }

  void dropNotes(Batch batch, long upload) {
    batch.deleteRange(STATE, noteKey(upload, NOTHING), noteKey(upload, afterAll()));
    batch.deleteRange(
        STATE,
        dueKey(upload, Long.MIN_VALUE, NOTHING),
        dueKey(upload + 1, Long.MIN_VALUE, NOTHING));
  }

  // Reading.

  /** As the store has it now, which is what the other rows agree with. */
  public ListHead head() {
    byte[] row = store.get(STATE, headKey());
    return row == null
        ? ListHead.newBuilder().setName(list).build()
        : Protos.parse(ListHead.parser(), row);
  }

  /** Whether the list has had this version, since its last upload began. */
  public boolean hasHad(ListVersion version) {
    return version.getNumber() == 0
        || Arrays.equals(store.get(STATE, versionKey(version.getNumber())), version.toByteArray());
  }

  /**
   * The last version with no change by a user after this instant, but none before the floor of the
   * last upload.
   */
  public ListVersion versionAt(ListHead head, long atMs) {
    return versionAt(head, atMs, ListVersions::editedMs);
  }

  ListVersion versionAt(ListHead head, long atMs, ToLongFunction<ListVersion> date) {
    ListVersion lowest = head.getBase().getFloor();
    ListVersion version = head.getVersion();
    while (date.applyAsLong(version) > atMs && version.getNumber() > lowest.getNumber()) {
      version = version(version.getNumber() - 1).orElse(lowest);
    }
    return version;
  }

  /** Whether no user has made this edit, or set the expiry that has. */
  public boolean isRestored(ListEntry edit) {
    return edit.getExpiryOf() > 0
        ? version(edit.getExpiryOf()).filter(ListVersion::hasEditedMs).isPresent()
        : edit.getVersion().hasEditedMs();
  }

  private Optional<ListVersion> version(long number) {
    return Optional.ofNullable(store.get(STATE, versionKey(number)))
        .map(row -> Protos.parse(ListVersion.parser(), row));
  }

  /** Of a filling before level 15, it tells only as far as the versions still date that. */
  public boolean wasFirstFilledAfter(long atMs) {
    ListHead head = head();
    if (head.hasFilledMs()) {
      return head.getFilledMs() > atMs;
    }
    ListVersion then = versionAt(head, atMs);
    return then.getNumber() == 0
        ? head.getVersion().getNumber() > 0
        : then.getNumber() == 1 && then.getChangedMs() > atMs;
  }

  public byte[] piece(long run, int number) {
    byte[] piece = storedPiece(run, number);
    ListHead head = head();
    if (head.getReplaced().getId() == (run & ~1L) && !isFirst(head, run & ~1L)) {
      throw new Replaced();
    }
    return piece;
  }

  static boolean isFirst(ListHead head, long upload) {
    return head.getFirst().getUpload().getId() == upload;
  }

  private byte[] storedPiece(long run, int number) {
    byte[] piece = store.get(STATE, pieceKey(run, number));
    if (piece == null) {
      throw new Replaced();
    }
    return piece;
  }

  /** The row of an entry's last edit, even if an upload has overruled it. */
  public @Nullable ListEntry editRow(byte[] entry) {
    byte[] row = store.get(STATE, editKey(entry));
    return row == null ? null : Protos.parse(ListEntry.parser(), row);
  }

  public static boolean counts(ListHead head, ListEntry edit) {
    return edit.getVersion().getNumber() > head.getBase().getFloor().getNumber();
  }

  /** The entry, if the list has it. */
  public Optional<ListEntry> find(ListHead head, String text) {
    byte[] entry = text.getBytes(UTF_8);
    ListEntry edit = editRow(entry);
    if (edit != null && counts(head, edit)) {
      return Optional.of(edit).filter(ListEntry::getPresent);
    }
    return find(head.getBase(), entry).map(found -> uploaded(head, found));
  }

  private ListEntry uploaded(ListHead head, Change entry) {
    ListEntry noted = withNote(head.getBase(), entry);
    if (head.getBase().getAnnotated() && !isAnnotated(noted) && !isBase(head.getBase())) {
      throw new Replaced();
    }
    return noted.toBuilder().setVersion(head.getBaseVersion()).build();
  }

  private boolean isBase(ListRun upload) {
    return head().getBase().getId() == upload.getId();
  }

  /** The entry as an upload has it, which need not be present. */
  ListEntry filed(ListRun upload, String text) {
    return find(upload, text.getBytes(UTF_8))
        .map(found -> withNote(upload, found))
        .orElseGet(() -> ListEntry.newBuilder().setText(text).build());
  }

  /** An entry of an upload, with the reason and the expiry that it has there. */
  public ListEntry withNote(ListRun upload, Change entry) {
    byte[] note =
        upload.getAnnotated() ? store.get(STATE, noteKey(upload.getId(), entry.entry())) : null;
    return note == null ? entry.toEdit().build() : Protos.parse(ListEntry.parser(), note);
  }

  private boolean isEdited(ListHead head, ListEntry entry) {
    ListEntry edit = editRow(entry.getTextBytes().toByteArray());
    return edit != null && counts(head, edit);
  }

  Optional<Change> find(ListRun run, byte[] entry) {
    return find(run, entry, number -> piece(run.getId(), number));
  }

  private Optional<Change> find(ListRun run, byte[] entry, IntFunction<byte[]> pieces) {
    int number = pieceOf(run, entry);
    ChangeReader reader =
        new ChangeReader(number < run.getPieces() ? pieces.apply(number) : NOTHING);
    return reader.seek(entry, entry.length) ? Optional.of(reader.change()) : Optional.empty();
  }

  /** Whether the last upload lacks an entry that the one before it has, if that is kept. */
  boolean lastUploadLeftOut(ListHead head, String text) {
    byte[] entry = text.getBytes(UTF_8);
    ListRun replaced = head.getReplaced();
    return head.hasReplaced()
        && find(replaced, entry, number -> storedPiece(replaced.getId(), number)).isPresent()
        && find(head.getBase(), entry).isEmpty();
  }

  /** The first piece that ends at or after the entry, or else the number of pieces. */
  private int pieceOf(ListRun run, byte[] entry) {
    int[] number = {run.getPieces()};
    store.scan(
        STATE,
        indexKey(run.getId(), entry),
        indexKey(run.getId(), afterAll()),
        (key, row) -> {
          number[0] = (int) Rows.number(row, 1);
          return false;
        });
    return number[0];
  }

  /** The first entries after this one. */
  public List<ListEntry> page(ListHead head, String after, int limit) {
    List<ListEntry> page = new ArrayList<>();
    for (Iterator<Change> all = entriesAfter(head, after.getBytes(UTF_8));
        page.size() < limit && all.hasNext(); ) {
      Change next = all.next();
      ListEntry edit =
          head.getVersion().equals(head.getBase().getFloor()) ? null : editRow(next.entry());
      page.add(edit != null && counts(head, edit) ? edit : uploaded(head, next));
    }
    return page;
  }

  /**
   * The entries after this one, in order. An edit that is made meanwhile may or may not show, and
   * an upload that is committed meanwhile ends it with {@link Replaced}.
   */
  public Iterator<Change> entriesAfter(ListHead head, byte[] entry) {
    return entriesAfter(head, entry, Long.MAX_VALUE);
  }

  /**
   * The entries that the unfinished upload removes if it has these, without any that was edited
   * after its floor. Those are judged when it commits.
   */
  public Iterator<Change> leftOutBy(ListHead head, Iterator<Change> file) {
    return Changes.without(entriesAfter(head, NOTHING, head.getUploadFloor().getNumber()), file);
  }

  private Iterator<Change> entriesAfter(ListHead head, byte[] entry, long lastEditedIn) {
    ListRun base = head.getBase();
    int[] next = {entry.length == 0 ? 0 : pieceOf(base, entry)};
    Iterator<Change> uploaded =
        Changes.ofPieces(() -> next[0] < base.getPieces() ? piece(base.getId(), next[0]++) : null);
    Iterator<Change> merged =
        Changes.merge(
            List.of(editsAfter(head, entry, lastEditedIn), Changes.after(entry, uploaded)));
    return Changes.filter(merged, Change::present);
  }

  private Iterator<Change> editsAfter(ListHead head, byte[] entry, long lastEditedIn) {
    byte[][] last = {entry};
    return Changes.ofPieces(
        () -> {
          ChangeWriter page = new ChangeWriter();
          List<ListEntry> edits =
              edits(editKey(join(last[0], new byte[1])), editKey(afterAll()), PAGE_ROWS);
          for (ListEntry edit : edits) {
            last[0] = edit.getTextBytes().toByteArray();
            if (edit.getVersion().getNumber() > lastEditedIn) {
              page.add(Change.of(edit.getText(), false));
            } else if (counts(head, edit)) {
              page.add(Change.of(edit));
            }
          }
          return edits.isEmpty() ? null : page.toBytes().toByteArray();
        });
  }

  public static boolean isAnnotated(ListEntry entry) {
    return entry.hasExpiresMs() || !entry.getReason().isEmpty();
  }

  /** The first entries after this one that have a reason or an expiry. */
  public List<ListEntry> annotatedAfter(ListHead head, byte[] entry, int limit) {
    List<ListEntry> found = new ArrayList<>();
    store.scan(
        STATE,
        editKey(join(entry, new byte[1])),
        editKey(afterAll()),
        (key, row) -> {
          ListEntry edit = Protos.parse(ListEntry.parser(), row);
          if (edit.getPresent() && counts(head, edit) && isAnnotated(edit)) {
            found.add(edit);
          }
          return found.size() < limit;
        });
    int edited = found.size();
    scanNotes(
        head.getBase(),
        entry,
        note -> {
          if (!isEdited(head, note)) {
            found.add(note.toBuilder().setVersion(head.getBaseVersion()).build());
          }
          return found.size() - edited < limit;
        });
    return first(
        found,
        Comparator.comparing(
            ListEntry::getTextBytes, ByteString.unsignedLexicographicalComparator()),
        limit);
  }

  /** Shows the visitor the entries after this one that a run's upload has annotated. */
  public void scanNotes(ListRun run, byte[] entry, Predicate<ListEntry> visitor) {
    long upload = ListCommands.uploadOf(run.getId());
    if (run.getAnnotated()) {
      store.scan(
          STATE,
          noteKey(upload, join(entry, new byte[1])),
          noteKey(upload, afterAll()),
          (key, row) -> visitor.test(Protos.parse(ListEntry.parser(), row)));
    }
  }

  /**
   * The first entries that expire at all, by their expiry. Some may no longer {@link #counts
   * count}.
   */
  public List<ListEntry> expiring(int limit) {
    ListHead head = head();
    List<ListEntry> found =
        edits(expiryKey(Long.MIN_VALUE, NOTHING), expiryKey(Long.MAX_VALUE, NOTHING), limit);
    for (ListEntry note : dueIn(head.getBase(), limit)) {
      found.add(
          isEdited(head, note) ? note : note.toBuilder().setVersion(head.getBaseVersion()).build());
    }
    return first(found, Comparator.comparingLong(ListEntry::getExpiresMs), limit);
  }

  List<ListEntry> dueIn(ListRun upload, int limit) {
    return upload.getAnnotated()
        ? edits(
            dueKey(upload.getId(), Long.MIN_VALUE, NOTHING),
            dueKey(upload.getId() + 1, Long.MIN_VALUE, NOTHING),
            limit)
        : List.of();
  }

  private static List<ListEntry> first(
      List<ListEntry> entries, Comparator<ListEntry> order, int limit) {
    return entries.stream().sorted(order).limit(limit).toList();
  }

  /**
   * Shows the visitor the edits after a version, by their versions, as they all were at one moment.
   */
  public void scanFeed(long afterVersion, Predicate<ListEntry> visitor) {
    store.scan(
        STATE,
        feedKey(afterVersion + 1, NOTHING),
        feedKey(Long.MAX_VALUE, NOTHING),
        (key, row) -> visitor.test(Protos.parse(ListEntry.parser(), row)));
  }

  private List<ListEntry> edits(byte[] from, byte[] until, int limit) {
    List<ListEntry> edits = new ArrayList<>();
    store.scan(
        STATE,
        from,
        until,
        (key, row) -> edits.add(Protos.parse(ListEntry.parser(), row)) && edits.size() < limit);
    return edits;
  }
}
