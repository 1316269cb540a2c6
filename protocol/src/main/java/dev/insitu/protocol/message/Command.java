package dev.insitu.protocol.message;

import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.rules.ColumnRange;
import dev.insitu.rules.Event;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A proposed change to the coordinators' replicated log. One entry holds a list of them. */
public sealed interface Command {
  /** A rare command in protobuf. Its kinds are listed in {@code envelopes.proto}. */
  record Envelope(CommandBody body) implements Command {}

  /** A command that, once accepted, is a record of the alert log. */
  sealed interface Published extends Command {
    long raisedAtMs();

    /** It is empty for a gap that concerns all rules. */
    String rule();
  }

  /**
   * An alert, or the revision of one. Its evidence has every column, in the stream's order.
   *
   * @param seats while it is proposed, how many sites its owner had ever heard of
   * @param summary null in a record that was raised before feature level 9
   */
  record Alert(
      boolean revision,
      String rule,
      int version,
      String stream,
      String key,
      long endMs,
      double probability,
      long asOfMs,
      long raisedAtMs,
      List<String> unheard,
      List<Exhibit> evidence,
      int seats,
      @Nullable AlertSummary summary)
      implements Published {
    /** It holds whatever sites there are, as does every record of the log. */
    public static final int ANY_SEATS = Integer.MAX_VALUE;

    public Alert(
        boolean revision,
        String rule,
        int version,
        String stream,
        String key,
        long endMs,
        double probability,
        long asOfMs,
        long raisedAtMs,
        List<String> unheard,
        List<Exhibit> evidence) {
      this(
          revision,
          rule,
          version,
          stream,
          key,
          endMs,
          probability,
          asOfMs,
          raisedAtMs,
          unheard,
          evidence,
          ANY_SEATS,
          null);
    }

    /** Names the match; a revision has the same. */
    public String id() {
      return rule + "/" + version + "/" + key + "/" + endMs;
    }

    public Alert withoutEvidence() {
      return withEvidence(List.of()).withSummary(null);
    }

    public Alert withSummary(@Nullable AlertSummary other) {
      return new Alert(
          revision,
          rule,
          version,
          stream,
          key,
          endMs,
          probability,
          asOfMs,
          raisedAtMs,
          unheard,
          evidence,
          seats,
          other);
    }

    public Alert withUnheard(List<String> sites) {
      return new Alert(
          revision,
          rule,
          version,
          stream,
          key,
          endMs,
          probability,
          asOfMs,
          raisedAtMs,
          sites,
          evidence,
          seats,
          summary);
    }

    public Alert withProbability(double other) {
      return new Alert(
          revision,
          rule,
          version,
          stream,
          key,
          endMs,
          other,
          asOfMs,
          raisedAtMs,
          unheard,
          evidence,
          seats,
          summary);
    }

    public Alert withEvidence(List<Exhibit> exhibits) {
      return new Alert(
          revision,
          rule,
          version,
          stream,
          key,
          endMs,
          probability,
          asOfMs,
          raisedAtMs,
          unheard,
          exhibits,
          seats,
          summary);
    }

    public Alert withSeats(int known) {
      return new Alert(
          revision,
          rule,
          version,
          stream,
          key,
          endMs,
          probability,
          asOfMs,
          raisedAtMs,
          unheard,
          evidence,
          known,
          summary);
    }
  }

  record Exhibit(long seq, Event event) {}

  /**
   * One of the parts that hold the events of an alert's window, so that any owner can revise it.
   *
   * @param window names the alert and the instant up to which the events were saved. It has no
   *     evidence, and its {@code unheard} are the sites whose events are left out.
   */
  record Counted(Alert window, int part, int parts, List<CountedEvent> events) implements Command {}

  /** Its {@code seq} is negative unless it is an exhibit. */
  record CountedEvent(long seq, long savedBeat, Event event) {}

  /**
   * Matches that end in this span and waited for this site may have been missed. A rule that waits
   * for all sites gets a gap of its own too, as its matches need not have an event there.
   *
   * @param rule empty, unless only this rule's matches are meant. For {@link #ALL_SITES}, a
   *     proposed gap also makes the log drop the rule's versions that had ended by the end of the
   *     span.
   */
  record Gap(String site, long fromMs, long untilMs, long raisedAtMs, String rule)
      implements Published {
    /**
     * In place of a site. Without a rule, the log was restored or emptied, and may have lost
     * records.
     */
    public static final String ALL_SITES = "*";

    public Gap(String site, long fromMs, long untilMs, long raisedAtMs) {
      this(site, fromMs, untilMs, raisedAtMs, "");
    }

    public boolean concerns(String name) {
      return rule.isEmpty() || rule.equals(name);
    }
  }

  /**
   * A voter's rules file. The cluster starts with the first file that a quorum of voters has, and
   * ignores all files after that.
   *
   * @param level the newest that the voter's build has
   */
  record Found(
      String voter,
      int quorum,
      Plan plan,
      List<Schema> streams,
      List<String> rules,
      long atMs,
      FeatureLevel level)
      implements Command {
    public Found(
        String voter, int quorum, Plan plan, List<Schema> streams, List<String> rules, long atMs) {
      this(voter, quorum, plan, streams, rules, atMs, FeatureLevel.NEWEST);
    }
  }

  /** Creates a stream, or adds columns to it. Any other change is ignored. */
  record PutStream(Schema stream, long atMs) implements Command {}

  /**
   * A site's catalog. If the log has never had its version, the log has gone back in time.
   *
   * @param lostFromMs the earliest end of an alert that the log may then have lost
   */
  record Recover(Message.Catalog catalog, long lostFromMs, long atMs) implements Command {}

  /**
   * Most voters have started on disks that may be copies, so the log may have lost the entries
   * after this index. Several voters may say so of one restore.
   *
   * @param generation rises with each forced vote, which may lose entries whatever the index
   */
  record Restored(long lastIndex, long generation, long atMs) implements Command {
    public Restored(long lastIndex, long atMs) {
      this(lastIndex, 0, atMs);
    }
  }

  /** Seals the marks that witnesses keep of the alert log. Only the first one counts. */
  record Secret(long high, long low) implements Command {}

  /** Names the authority behind a coordinator's signatures. Sites need new ones when it changes. */
  record Signer(String node, long authority) implements Command {}

  /** A witness shows that this record was published. A log that lacks it has gone back in time. */
  record Witnessed(long offset, long checksum, long atMs) implements Command {}

  /**
   * Begins to prepare a new version of a rule, while the version in force stays. The text that is
   * in force instead cancels a preparation, or clears a refusal.
   *
   * @param askedMs the earliest instant at which the request may have reached its coordinator, or 0
   *     if that was not noted. A change that was asked for long before another has no effect after
   *     it.
   * @param seenMs the latest such instant, which is the one that later changes are held against
   */
  record PutRule(String text, long atMs, long askedMs, long seenMs) implements Command {
    public PutRule(String text, long atMs) {
      this(text, atMs, 0);
    }

    public PutRule(String text, long atMs, long askedMs) {
      this(text, atMs, askedMs, askedMs);
    }
  }

  /**
   * Makes a preparing version answer for the windows that end from {@code fromMs} on. The version
   * before it ends there. The log puts this off past the alerts that it already has of the rule.
   */
  record ActivateRule(String name, int version, long fromMs) implements Command {}

  /** Ends the preparation of a version, and leaves the version in force as it is. */
  record RefuseRule(String name, int version, String reason, long atMs) implements Command {
    /** While a refusal whose reason begins so is shown, the sites keep that rule's events. */
    public static final String LACKS_EVENTS = "its windows reach back further than events are kept";
  }

  /**
   * What users are shown of a version that is preparing or in force. No verdict depends on it.
   *
   * @param percent how much of its preparation is done
   * @param lagMs how far its verdicts are behind, or 0 if they are on time
   * @param eventsPerSecond its measured cost, summed over the sites, or {@link #UNMEASURED}
   */
  record RuleProgress(String name, int version, int percent, long lagMs, double eventsPerSecond)
      implements Command {
    public static final double UNMEASURED = -1;
  }

  /** It is put off as an {@link ActivateRule} is. See {@link PutRule} for the last two times. */
  record DeleteRule(String name, long fromMs, long askedMs, long seenMs) implements Command {
    public DeleteRule(String name, long fromMs, long askedMs) {
      this(name, fromMs, askedMs, askedMs);
    }

    public DeleteRule(String name, long fromMs) {
      this(name, fromMs, 0);
    }
  }

  /** Ends a member of a lane, and starts another with the same rule and this filter. */
  record Refilter(
      int lane, int rule, int filter, Map<String, List<ColumnRange>> ranges, long fromMs)
      implements Command {
    public Refilter(int lane, int rule, int filter, long fromMs) {
      this(lane, rule, filter, Map.of(), fromMs);
    }
  }

  /** Windows that end from this instant on wait for a site, until it is settled again. */
  record Owed(String site, long fromMs) implements Command {}

  /** A site's first incarnation, or one after a loss. That leaves a gap and reopens all lanes. */
  record Register(String site, Message.Incarnation incarnation, long atMs) implements Command {}

  /**
   * The sites in a coordinator's deployment file. The log takes over the additions and removals
   * that are new to it, and leaves a gap for each site that is removed.
   */
  record ListSites(SiteList list, long atMs) implements Command {}

  /** By site, a beat that it has reported on. A log that is rolled back ends before that. */
  record Heard(Map<String, Long> beats) implements Command {
    /**
     * In place of a beat: the site's reports rest on one member's word. Until the next beat is
     * logged for it, its events in an alert show nothing either.
     */
    public static final long DOUBTED = Message.Subscribe.NEVER;
  }

  /**
   * Only in data format 8: an event of an unreachable site that keeps some of a key's windows
   * pending.
   */
  record Known(int lane, String key, Event event, Projection columns, Proof proof)
      implements Command {
    /**
     * What an owner knew of the site's other events of the key. A reader can then tell whether the
     * log has all that were sent in a span.
     *
     * @param fromMs the site had sent none that happened from this instant until before the event
     * @param count how many different ones it had sent of the event's own instant
     * @param lostBeat the beat in which it became unheard. If it closes a later one, or another of
     *     these proofs has a later one, it may have sent more.
     */
    public record Proof(long fromMs, int count, long lostBeat) {
      public static final Proof NONE = new Proof(0, 0, 0);
    }

    public Known(int lane, String key, Event event, Projection columns) {
      this(lane, key, event, columns, Proof.NONE);
    }

    public Known withoutProof() {
      return new Known(lane, key, event, columns);
    }

    @Override
    public int hashCode() {
      return Objects.hash(lane, KeyedHash.of(key), event, columns, proof);
    }
  }

  /**
   * Windows that wait for unheard sites. Each replaces what the log has of its rule, key and end,
   * and one that waits for no site is removed.
   */
  record Pending(List<PendingWindow> windows) implements Command {}

  /**
   * What sites have sent to an owner, which noted the last of it in this beat.
   *
   * @param keptLong whether it was sent for windows of over an hour
   * @param marks for events whose values are not here, as those of violations are not
   */
  record Block(long beat, boolean keptLong, List<SentEvent> events, List<Mark> marks)
      implements Command {
    public static final Block EMPTY = new Block(0, false, List.of(), List.of());

    /** Events are cheapest to send if their sites are in this order. */
    public static final Comparator<String> SITE_ORDER =
        Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    /** An empty one whose lists can be added to. */
    public static Block growing(long beat, boolean keptLong) {
      return new Block(beat, keptLong, new ArrayList<>(1), new ArrayList<>(0));
    }

    public int size() {
      return events.size() + marks.size();
    }
  }

  /**
   * An event of a stream, of which only these columns are known. The others have no values.
   *
   * @param copies how many such events came together. One event may be logged twice, so the copies
   *     in different places must not be added up.
   */
  record SentEvent(String stream, Event event, Projection columns, int copies) {
    public SentEvent(String stream, Event event, Projection columns) {
      this(stream, event, columns, 1);
    }

    public SentEvent times(int count) {
      return new SentEvent(stream, event, columns, count);
    }
  }

  /** The owner of the alerts that follow in this entry had read so many blocks of the log. */
  record Fence(long position) implements Command {}

  /** What data format 8 has in place of a {@link Block}. */
  record Sent(long beat, List<Mark> marks) implements Command {}

  /**
   * A site has sent relevant events of a key, so close together that every window which meets this
   * span holds one. Both ends are included.
   */
  record Mark(Relevance relevance, String key, String site, long firstMs, long lastMs) {
    private static final Comparator<Mark> ORDER =
        Comparator.comparing(Mark::site)
            .thenComparingLong(mark -> mark.relevance.digest())
            .thenComparingInt(mark -> mark.relevance.gapMs())
            .thenComparingLong(Mark::firstMs);

    /** As few marks as say the same as these, which are all of one key. */
    public static List<Mark> joined(List<Mark> marks) {
      if (marks.size() == 1) {
        return List.of(marks.get(0));
      }
      List<Mark> joined = new ArrayList<>(1);
      for (Mark mark : marks.stream().sorted(ORDER).toList()) {
        int last = joined.size() - 1;
        if (last >= 0 && joined.get(last).reaches(mark)) {
          Mark before = joined.get(last);
          joined.set(last, before.spanning(before.firstMs, Math.max(before.lastMs, mark.lastMs)));
        } else {
          joined.add(mark);
        }
      }
      return joined;
    }

    public boolean meets(long earliestMs, long latestMs) {
      return firstMs <= latestMs && earliestMs <= lastMs;
    }

    /** The part of it in a span that it meets. */
    public Mark within(long earliestMs, long latestMs) {
      return spanning(Math.max(firstMs, earliestMs), Math.min(lastMs, latestMs));
    }

    private boolean reaches(Mark later) {
      return site.equals(later.site)
          && relevance.equals(later.relevance)
          && later.firstMs - lastMs <= relevance.gapMs();
    }

    private Mark spanning(long newFirstMs, long newLastMs) {
      return new Mark(relevance, key, site, newFirstMs, newLastMs);
    }
  }

  /**
   * Where the next owner of some shards starts. Every window that is undecided belongs to a listed
   * key, or to one that a site has mentioned in this beat or later, or is reopened by an allowance
   * that was announced since. Each checkpoint is true by itself, so a later one simply replaces it.
   *
   * @param laggards sites that were not heard. Once one is, the mentions of all sites since its
   *     beat must be looked at again.
   * @param seats how many sites its owner had ever heard of. It says nothing of later ones.
   */
  record Checkpoint(
      long shards, long beat, Map<String, Long> laggards, List<OpenKey> openKeys, int seats)
      implements Command {
    /** One that holds whatever sites there are. */
    public Checkpoint(long shards, long beat, Map<String, Long> laggards, List<OpenKey> openKeys) {
      this(shards, beat, laggards, openKeys, Integer.MAX_VALUE);
    }

    /** A key whose windows from an instant on are undecided, and were opened since a beat. */
    public record OpenKey(int lane, String key, long fromMs, long sinceBeat) {}

    /** What holds for the shards of both. */
    public Checkpoint and(Checkpoint other) {
      Map<String, Long> both = new TreeMap<>(laggards);
      other.laggards.forEach((site, since) -> both.merge(site, since, Math::min));
      return new Checkpoint(
          shards | other.shards,
          Math.min(beat, other.beat),
          both,
          Stream.concat(openKeys.stream(), other.openKeys.stream()).toList(),
          Math.min(seats, other.seats));
    }

    public Checkpoint forShard(int shard) {
      return new Checkpoint(
          Shards.only(shard),
          beat,
          laggards,
          openKeys.stream().filter(open -> Shards.of(open.key()) == shard).toList(),
          seats);
    }
  }

  /** The webhook has accepted so many records of the alert log, but for those at these offsets. */
  record Posted(long count, List<Long> refused) implements Command {
    public Posted(long count) {
      this(count, List.of());
    }
  }

  /** Retention removes the records of the alert log before this offset. */
  record Trim(long firstOffset) implements Command {}

  /**
   * Every site's events are judged up to this beat, but for those listed with their own.
   *
   * @param firstOpenBeats for sites that only a lagging rule holds back, the beat before which none
   *     of their undecided windows ends, however old the events are
   */
  record Settled(long beat, Map<String, Long> laggards, Map<String, Long> firstOpenBeats)
      implements Command {
    public Settled(long beat, Map<String, Long> laggards) {
      this(beat, laggards, Map.of());
    }
  }
}
