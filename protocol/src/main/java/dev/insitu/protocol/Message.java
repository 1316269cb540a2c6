package dev.insitu.protocol;

import dev.insitu.rules.Schema;
import java.nio.ByteBuffer;
import java.util.List;

/** Everything that crosses a link. */
public sealed interface Message {

  // From a site to a team of coordinators.

  /** The sender leads its site, and would like to be subscribed to by the direct path. */
  record Hello() implements Message {}

  /** The sender leads its site, and is at work on something that holds up its next report. */
  record Busy() implements Message {}

  /**
   * A stretch of the site's numbered reports, to be taken in whole.
   *
   * @param first the number of the first report in it; in a snapshot, the number of this part
   * @param next the number of the report that follows it, or that follows the whole snapshot
   * @param edition tells snapshots apart, and is 0 in the stream. Two leaders may each take one
   *     before the same report, in different orders, and their parts must not be mixed.
   * @param closedBeat every event saved up to this beat is accounted for, and no more will be
   * @param lateMinutes how long before that beat, in whole minutes, the oldest event lies of those
   *     that are newly accounted for
   * @param catalog the version of the site's catalog
   * @param answers whether it completes the answer to urgent requests
   */
  record Reports(
      Kind kind,
      long first,
      long next,
      int edition,
      long closedBeat,
      int lateMinutes,
      long catalog,
      boolean answers,
      List<Statement> statements)
      implements Message {
    /** A snapshot replaces all that the site has said. It comes in parts, numbered from 0. */
    public enum Kind {
      STREAM,
      SNAPSHOT_PART,
      SNAPSHOT_END
    }
  }

  // From a team to a site.

  /**
   * Asks for the site's reports from this number on, by the path that this message came.
   *
   * @param next the first report wanted; or {@link #SNAPSHOT}, less the parts of it that have
   *     arrived
   * @param settledBeat the beat up to which the site's events are known to have been judged
   */
  record Subscribe(Pace pace, long next, long settledBeat) implements Message {
    public static final long SNAPSHOT = -1;

    public enum Pace {
      /** Every report, at once. */
      LIVE,
      /** Many reports at a time, to keep a standby warm. */
      LAZY,
      OFF
    }
  }

  /** Urgent requests are answered at once, and others with the next beat. */
  record Requests(boolean urgent, List<Request> requests) implements Message {}

  /**
   * The cluster's streams, and the lanes that sites must filter for.
   *
   * @param version rises with each change. Its low half is a checksum of all changes so far, so a
   *     log that was restored from a copy never gives an old number to a different catalog.
   * @param changedMs when an operator last changed a stream or a rule
   */
  record Catalog(long version, long changedMs, List<Schema> streams, List<LaneSpec> lanes)
      implements Message {
    /** What a node has until the cluster is founded. */
    public static final Catalog NONE = new Catalog(0, Time.DAWN, List.of(), List.of());
  }

  /**
   * Asks a site to send its catalog back, because the coordinators' log doesn't know its version.
   */
  record CatalogRequest() implements Message {}

  /** To every member: a coordinator is short of memory, so save nothing new for a while. */
  record Throttle() implements Message {
    /** It lapses unless it is renewed, because a site that is cut off must go on saving. */
    public static final long LEASE_MS = 10_000;
  }

  // Among coordinators.

  /**
   * A sign of life, between the leads of teams, and between a lead and its teammates.
   *
   * @param epoch rises with each takeover; of two active teams equally warm, the lower yields
   * @param fit to another lead, whether the whole team can serve; to a teammate, whether some team
   *     is known to judge
   * @param warm whether it has every reachable site's claims
   * @param slackMs how much longer than usual the sender may be silent, being short of processor
   *     time
   * @param contactMs when the sender's team last heard from another, in cluster time
   * @param heardMs since when the active team has heard every site that it does not list
   * @param overdue sites that are late: other leads reply at once, and whoever takes over waits
   *     less for them
   * @param unreachable the sites that the active team can't hear. To its lead, a teammate lists
   *     only the sites that it is the gateway of, here and as overdue.
   */
  record Pulse(
      Role role,
      long epoch,
      boolean fit,
      boolean warm,
      long slackMs,
      long contactMs,
      long heardMs,
      List<String> overdue,
      List<String> unreachable)
      implements Message {
    public static final Pulse BLANK =
        new Pulse(Role.SPARE, 0, false, false, 0, 0, 0, List.of(), List.of());

    public enum Role {
      ACTIVE,
      STANDBY,
      SPARE
    }
  }

  /** Asks for the last window of one key. */
  record KeyQuery(long id, String rule, String key) implements Message {}

  record KeyAnswer(long id, KeyStatus status) implements Message {}

  /** Asks for the first pending windows after a given one; an empty key stands for all keys. */
  record PendingQuery(long id, String key, PendingWindow.Cursor after, int limit)
      implements Message {}

  record PendingAnswer(long id, List<PendingWindow> windows) implements Message {}

  // Between a team's lead, which votes in the alert log, and a teammate that mirrors that log.

  /** The cores never see these. Each entry is a whole array, wrapped so that it has equality. */
  sealed interface OfLog extends Message {}

  /**
   * A mirror's heartbeat, and its acknowledgement of entries.
   *
   * @param applied the index of the last entry that it has, which the checksum is of
   * @param rewind whether entries that the voter has sent beyond that must be sent again
   * @param lastCall the id of the last {@link Append} that it has sent
   */
  record Follow(long applied, long checksum, boolean rewind, long lastCall) implements OfLog {}

  /**
   * A voter's answer to each {@link Follow}.
   *
   * @param sent the index of the last entry that it has sent to this mirror
   * @param applied the index of the last entry that it has
   * @param trouble why its log is unavailable, or empty
   * @param finishedCall no {@link Append} up to this id will get a further answer
   * @param snapshot the id of a snapshot that the mirror must fetch, or 0
   */
  record VoterStatus(
      long sent, long applied, boolean caughtUp, String trouble, long finishedCall, long snapshot)
      implements OfLog {
    /** Stands for {@code sent} while the voter does not have the mirror's last entry. */
    public static final long UNMATCHED = -2;
  }

  /** The committed entries that come next after an index. Indexes rise, but have gaps. */
  record Entries(long after, List<Entry> entries) implements OfLog {
    public record Entry(long index, ByteBuffer bytes) {}
  }

  /** Asks the voter to append an entry, or to pass a barrier if the entry is empty. */
  record Append(long id, ByteBuffer entry) implements OfLog {}

  /** How an append ended, and the index of the last entry that the voter had by then. */
  record Outcome(long id, boolean confirmed, long applied) implements OfLog {}

  record FetchSnapshot(long id, int part) implements OfLog {}

  /** The next bytes of one of a snapshot's files. */
  record SnapshotPart(long id, int number, int parts, String file, ByteBuffer bytes)
      implements OfLog {}

  // For the console and the command line.

  /** Only people read these, so the cores of sites and coordinators never see them. */
  sealed interface ForPeople extends Message {}

  /**
   * A site's recent rates, from its leader.
   *
   * @param bytesPerMinute both ways on its links to all coordinators, with TLS and estimated
   *     headers
   * @param centralBytesPerMinute an estimate of what pushing every relevant event would take
   * @param clockOffsetMs how far the leader's wall clock is ahead of cluster time
   */
  record Vitals(
      long eventsPerMinute, long bytesPerMinute, long centralBytesPerMinute, long clockOffsetMs)
      implements ForPeople {
    public static final Vitals NONE = new Vitals(Overview.UNKNOWN, 0, 0, 0);

    public boolean isKnown() {
      return eventsPerMinute != Overview.UNKNOWN;
    }
  }

  /** Asks a gateway for its sites, and for their traffic after an instant. */
  record OverviewQuery(long id, long sinceMs) implements ForPeople {}

  record OverviewAnswer(long id, Overview part) implements ForPeople {}

  /** Asks a node how it is. A coordinator passes it on if it is for one of its peers. */
  record HealthQuery(long id, String asker, String node) implements ForPeople {}

  /** Returns to the asker by the way that the query came. */
  record HealthAnswer(long id, String asker, NodeStatus status) implements ForPeople {}

  // Between any two nodes.

  /** Asks for cluster time. It carries a reading of the sender's own steady clock. */
  record Ping(long sentMs) implements Message {}

  /** Answers a ping. The higher the trust, the better the sender knows cluster time. */
  record Pong(long sentMs, long clusterMs, int trust) implements Message {}

  /** A message that a coordinator carries for others. It is never itself a relay. */
  record Relay(String from, String to, Message message) implements Message {}
}
