package dev.insitu.cli.events;

import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.events.Destination.Held;
import dev.insitu.cli.events.SentFiles.Sending;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a file that a site has saved already, however the file or the stream has
 * changed since, and logs those that are sent now.
 *
 * <p>The logs only say what was sent under a key. A row counts as saved once the site has confirmed
 * that key, so a stale log, or one of another cluster, loses nothing. Each saved row stands for one
 * row of the file, so equal rows stay separate events.
 */
final class SentRows {
  static final String MAY_BE_SAVED =
      "an equal row was saved from another file, which has nearly the same rows, so this one may be a repeat";

  private static final int SAMPLE_STRIDE = 256;
  private static final int MANY_ROWS = 100;

  /** Up to so many rows are all in the sample, as they may lie thinly among a file's new ones. */
  private static final int FEW_ROWS = 20_000;

  /**
   * What the rows so far have shown.
   *
   * @param sources those whose sendings are of this file
   * @param rows for each of their batches, the rows that were found, as bits in Base64
   */
  record Matches(Set<Long> sources, Map<String, String> rows) {
    static final Matches NONE = new Matches(Set.of(), Map.of());
  }

  /** A batch of an earlier sending. */
  private static final class Earlier {
    BatchLog.Entry entry;
    final BitSet matched;
    boolean confirmed;

    /** Whether the site has said that it has nothing under the key. */
    boolean isMissing;

    /** Whether more than its rows shows it to be of this file. */
    boolean isCertain;

    /** Whether the logs of this file's path have it. */
    boolean isOfPath;

    Earlier(BatchLog.Entry entry, BitSet matched) {
      this.entry = entry;
      this.matched = matched;
    }
  }

  private final SentFiles files;
  private final FileTop top;
  private final Sites sites;
  private final String site;
  private final long path;
  private final long source;
  private final long addresses;

  /** By key and length, since several batches may have been tried under one key. */
  private final Map<String, Earlier> earlier = new LinkedHashMap<>();

  private final Map<String, BitSet> matchedRows = new HashMap<>();
  private final LongSet adopted = new LongOpenHashSet();
  private Matches before = Matches.NONE;

  private String name;
  private String earlierName = "";
  private String salt = "";

  /** What was sent from the same path, until it proves to be of this file. */
  private final List<BatchLog.Entry> ofPath = new ArrayList<>();

  /** Some rows of each of those batches, so that a new file need not read them again and again. */
  private final LongSet sampleOfPath = new LongOpenHashSet();

  private boolean samePath;
  private boolean isKnownOnlyByRows;
  private boolean hasBegun;
  private @Nullable BatchLog log;

  SentRows(SentFiles files, String path, FileTop top, Sites sites, String site) throws IOException {
    this.files = files;
    this.top = top;
    this.sites = sites;
    this.site = site;
    this.path = Fingerprints.of(path);
    name = site;
    source =
        Fingerprints.of(sites.path() + " " + (sites.reachesOnlyOne() ? "" : site) + " " + path);
    addresses = Fingerprints.of(sites.addresses());
  }

  /**
   * Looks at the file's next rows, and tells whether they show that its path was sent before. Some
   * must have times, and only those count, as the others may well be the same in two files.
   */
  boolean recognizesPath(List<Held> next) throws IOException {
    List<Held> rows = next.stream().filter(Held::isTelling).toList();
    boolean isFirst = !hasBegun;
    if (isFirst) {
      hasBegun = true;
      Held first = rows.get(0);
      recognize(rows, List.of(first));
      adoptKin(rows);
      long text = Fingerprints.of(next.get(0).row().text());
      if (ofStream().stream()
          .anyMatch(it -> it.firstText() == text && it.firstRow() != first.fingerprint())) {
        salt = Long.toHexString(first.fingerprint());
      }
      log = files.begin(source, first.fingerprint(), first.row().line(), text, top.origin());
      if (log != null) {
        log.nameSite(name);
      }
    }
    return samePath || ((isFirst || hasRowOfPath(rows)) && sharesMostRows(rows));
  }

  /** Whether it has found rows in a batch of another file, with another path and first row. */
  boolean isKnownOnlyByRows() {
    return isKnownOnlyByRows;
  }

  /** Whether it has seen a row with a time. From then on, those without are known too. */
  boolean hasBegun() {
    return hasBegun;
  }

  /** In place of {@link #recognizesPath}, for rows from anywhere in a file. It logs nothing. */
  void goOnFrom(Matches matches, List<Held> next, boolean areFirst) throws IOException {
    List<Held> rows = next.stream().filter(Held::isTelling).toList();
    before = matches;
    recognize(rows, List.of());
    adoptKin(areFirst ? rows : List.of());
    if (samePath || sharesMostRows(rows)) {
      adoptPath();
    }
  }

  Matches matches() {
    Map<String, String> rows = new HashMap<>();
    matchedRows.forEach(
        (batch, bits) -> rows.put(batch, Base64.getEncoder().encodeToString(bits.toByteArray())));
    rows.values().removeIf(String::isEmpty);
    return new Matches(Set.copyOf(adopted), rows);
  }

  /**
   * Takes the file's first rows. Sendings from its own path are left to {@link #sharesMostRows},
   * which asks for less.
   */
  private void adoptKin(List<Held> rows) throws IOException {
    long[] fingerprints = rows.stream().mapToLong(Held::fingerprint).toArray();
    long mostShared = files.mostKnownOf(fingerprints);
    List<List<Sending>> candidates = new ArrayList<>();
    for (List<Sending> other : ofOtherSources()) {
      long sent = other.stream().mapToLong(sending -> sending.log().shownRows()).sum();
      if (Kinship.holds(Math.min(mostShared, sent), rows.size(), sent)) {
        candidates.add(other);
      }
    }
    if (candidates.isEmpty() || hasAll(fingerprints)) {
      return;
    }
    for (List<Sending> other : candidates) {
      List<BatchLog.Entry> batches = new ArrayList<>();
      for (Sending sending : other) {
        batches.addAll(sending.log().entries());
      }
      if (Kinship.holds(fingerprints, batches)) {
        adopted.add(other.get(0).source());
        batches.forEach(this::adoptOfKin);
      }
    }
  }

  private Collection<List<Sending>> ofOtherSources() {
    return ofStream().stream()
        .filter(it -> it.source() != source && !adopted.contains(it.source()))
        .collect(Collectors.groupingBy(Sending::source, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** Whether the sendings that are known to be of this file have all these rows. */
  private boolean hasAll(long[] rows) throws IOException {
    List<BatchLog.Entry> batches = new ArrayList<>(samePath ? ofPath : List.of());
    earlier.values().forEach(batch -> batches.add(batch.entry));
    batches.removeIf(BatchLog.Entry::isOfKin);
    return Kinship.shared(rows, batches) == rows.length;
  }

  private List<Sending> ofStream() {
    return files.all().stream().filter(it -> !top.isForOtherStreamThan(it.origin())).toList();
  }

  /** Whether one of these rows is known to have been sent from the path, if only by chance. */
  boolean hasRowOfPath(List<Held> rows) {
    return rows.stream()
        .anyMatch(held -> held.isTelling() && sampleOfPath.contains(held.fingerprint()));
  }

  LongSet sampleOfPath() {
    return sampleOfPath;
  }

  void adoptPath() {
    samePath = true;
    adopted.add(source);
    ofPath.forEach(entry -> adopt(entry).isOfPath |= !entry.isOfKin());
    ofPath.clear();
  }

  /**
   * The positions of the saved ones among the rows that {@link #recognizesPath} has seen last.
   *
   * @param header that of their batches
   */
  BitSet findSaved(List<Held> rows, String header) throws IOException, InterruptedException {
    BitSet saved = new BitSet();
    if (earlier.isEmpty()) {
      return saved;
    }
    Long2IntOpenHashMap unmatched = countsOf(rows);
    List<Earlier> missing = new ArrayList<>();
    for (Iterator<Earlier> batches = earlier.values().iterator();
        batches.hasNext() && !unmatched.isEmpty(); ) {
      Earlier batch = batches.next();
      if (!match(batch, unmatched)) {
        batches.remove();
        if (batch.isMissing && batch.isCertain && batch.entry.addresses() == addresses) {
          missing.add(batch);
        }
      }
    }
    for (Earlier batch : missing) {
      if (repeat(batch.entry, rows, unmatched.clone(), header)) {
        match(batch, unmatched);
      }
    }
    for (int position = rows.size() - 1; position >= 0; position--) {
      saved.set(position, !takeOne(unmatched, rows.get(position).fingerprint()));
    }
    return saved;
  }

  /**
   * A batch that a site lacks may still be on its way, though its sender is dead. So if all its
   * rows are among the unmatched ones, they leave under its key, and only one of the two is saved.
   *
   * @return whether it was sent. Only {@link #confirm} tells what became of it.
   */
  private boolean repeat(
      BatchLog.Entry batch, List<Held> rows, Long2IntOpenHashMap unmatched, String header)
      throws IOException, InterruptedException {
    Map<Long, String> texts = new HashMap<>();
    rows.forEach(held -> texts.put(held.row().fingerprint(), held.row().text()));
    StringBuilder body = new StringBuilder(header);
    LongBuffer sent = batch.rows();
    for (int i = 0; i < batch.count(); i++) {
      if (i == sent.limit()
          || !texts.containsKey(sent.get(i))
          || !takeOne(unmatched, sent.get(i))) {
        return false;
      }
      body.append(texts.get(sent.get(i)));
    }
    try {
      onSaved(sites.post(site, body.toString(), batch.key()).get("site").asText());
    } catch (Nodes.Refused | Nodes.Overloaded refused) {
      // Either the first has arrived meanwhile, or the site would refuse that too.
    }
    return true;
  }

  /** Returns whether the batch may still match later rows. */
  private boolean match(Earlier batch, Long2IntOpenHashMap unmatched)
      throws IOException, InterruptedException {
    if (batch.matched.cardinality() == batch.entry.count()) {
      return false;
    }
    boolean wasConfirmed = batch.confirmed;
    LongBuffer rows = batch.entry.rows();
    for (int i = 0; (i = batch.matched.nextClearBit(i)) < rows.limit(); i++) {
      if (unmatched.containsKey(rows.get(i))) {
        if (!batch.confirmed && !confirm(batch)) {
          return false;
        }
        batch.matched.set(i, takeOne(unmatched, rows.get(i)));
      }
    }
    boolean isWhole = batch.matched.cardinality() >= rows.limit();
    if (batch.confirmed && (!wasConfirmed || (isWhole && batch.isCertain))) {
      copy(batch, isWhole);
    }
    return !isWhole;
  }

  private boolean confirm(Earlier batch) throws IOException, InterruptedException {
    int count = sites.savedUnder(site, batch.entry.key());
    batch.isMissing = count == 0;
    batch.confirmed = count == batch.entry.count();
    if (!batch.confirmed) {
      return false;
    }
    isKnownOnlyByRows |= !batch.isCertain;
    if (earlierName.isEmpty()) {
      earlierName = new BatchLog(batch.entry.file()).siteName();
      onSaved(earlierName);
    }
    return true;
  }

  /**
   * A later version of the file may be known by this sending alone. A batch with other rows too
   * must not make those count as the file's. A follower must not meet its own file's batches.
   */
  private void copy(Earlier batch, boolean isWhole) throws IOException {
    if (log != null && !batch.isOfPath && (!batch.isCertain || log.isBeside(batch.entry))) {
      log.copy(batch.entry, batch.isCertain && isWhole ? addresses : BatchLog.OF_KIN);
    }
  }

  /**
   * An earlier sending was of this file if its first row is still the first, or is no further down
   * than it was; or if it had the same path and mostly the same rows. Other files may share a row
   * with this one by chance, and that is then another event.
   *
   * @param first the file's first row, if it is among these
   */
  private void recognize(List<Held> rows, List<Held> first) throws IOException {
    Long2LongOpenHashMap lines = new Long2LongOpenHashMap();
    lines.defaultReturnValue(Long.MAX_VALUE);
    first.forEach(held -> lines.put(held.fingerprint(), 0));
    rows.forEach(held -> lines.putIfAbsent(held.fingerprint(), held.row().line()));
    // A sending does not log again what the earlier ones from its path have.
    ofStream().stream()
        .filter(
            sending ->
                before.sources().contains(sending.source())
                    || top.isOf(sending.origin())
                    || lines.get(sending.firstRow()) <= sending.firstLine())
        .forEach(sending -> adopted.add(sending.source()));
    samePath = adopted.contains(source);
    for (Sending sending : ofStream()) {
      if (sending.source() == source) {
        ofPath.addAll(sending.log().entries());
      } else if (adopted.contains(sending.source())) {
        sending.log().entries().forEach(this::adopt);
      } else if (sending.wasFollowedAt(path)) {
        ofPath.addAll(sending.log().entries());
      }
    }
  }

  /** Most of these rows, most of one batch, or the last of many, with which the old ones begin. */
  private boolean sharesMostRows(List<Held> rows) throws IOException {
    Long2IntOpenHashMap unmatched = countsOf(rows);
    List<BatchLog.Entry> own = ofPath.stream().filter(batch -> !batch.isOfKin()).toList();
    boolean areFew = own.stream().mapToLong(BatchLog.Entry::count).sum() <= FEW_ROWS;
    int sharedInAll = 0;
    for (BatchLog.Entry batch : own) {
      int shared = 0;
      for (LongBuffer sent = batch.rows(); sent.hasRemaining(); ) {
        long row = sent.get();
        shared += takeOne(unmatched, row) ? 1 : 0;
        if (areFew || sent.position() % SAMPLE_STRIDE == 1 || !sent.hasRemaining()) {
          sampleOfPath.add(row);
        }
      }
      sharedInAll += shared;
      if (Likeness.isTelling(shared, batch.count())
          || Likeness.isTelling(sharedInAll, rows.size())) {
        return true;
      }
    }
    return rows.size() >= MANY_ROWS
        && !unmatched.containsKey(rows.get(rows.size() - 1).fingerprint());
  }

  private Earlier adopt(BatchLog.Entry entry) {
    Earlier batch = adoptOfKin(entry);
    batch.isCertain |= !entry.isOfKin();
    return batch;
  }

  /** Of two batches under one key, the later is meant, unless it went to other addresses. */
  private Earlier adoptOfKin(BatchLog.Entry entry) {
    String id = entry.key() + " " + entry.count();
    byte[] found = Base64.getDecoder().decode(before.rows().getOrDefault(id, ""));
    BitSet matched = matchedRows.computeIfAbsent(id, it -> BitSet.valueOf(found));
    Earlier batch = earlier.computeIfAbsent(id, it -> new Earlier(entry, matched));
    if (batch.entry.addresses() != addresses || entry.addresses() == addresses) {
      batch.entry = entry;
    }
    return batch;
  }

  private static Long2IntOpenHashMap countsOf(List<Held> rows) {
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap(rows.size());
    rows.forEach(held -> counts.addTo(held.fingerprint(), 1));
    return counts;
  }

  private static boolean takeOne(Long2IntOpenHashMap counts, long row) {
    int count = counts.remove(row);
    if (count > 1) {
      counts.put(row, count - 1);
    }
    return count > 0;
  }

  /**
   * @param durable whether the entry must outlast a power loss
   */
  void onSending(String key, List<Held> batch, boolean durable) throws IOException {
    if (log != null) {
      log.append(key, addresses, batch.stream().mapToLong(Held::fingerprint).toArray());
      if (durable) {
        log.sync();
      }
    }
  }

  /** Only a receipt names the site at the given addresses, so that is kept for later reports. */
  void onSaved(String siteName) throws IOException {
    if (name.isEmpty()) {
      name = siteName;
      if (log != null) {
        log.nameSite(siteName);
      }
    }
  }

  /** Keeps its keys apart from those of a file that differed only in columns that are left out. */
  String salt() {
    return salt;
  }

  String siteName() {
    return name.isEmpty() ? earlierName : name;
  }

  /** The site did not save the last batch. */
  void onRefused() throws IOException {
    if (log != null) {
      log.removeLast();
    }
  }
}
