package dev.insitu.site.log;

import dev.insitu.ingest.RowMarks;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.ListAnchors;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.site.admission.Charge;
import dev.insitu.site.archive.ArchiveSample;
import dev.insitu.site.store.LastBatches;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a site's log holds. */
public sealed interface Entry {
  /**
   * Batches from clients, proposed by any member.
   *
   * @param epoch the step of the last checkpoint that the proposer had applied when it looked for
   *     earlier tries of these batches
   * @param proposer its position among the site's members
   * @param charges the load that it has admitted since its last entry
   */
  record Save(long stampMs, long epoch, List<Offer> offers, int proposer, List<Charge> charges)
      implements Entry {}

  /** An operator lets this incarnation go on, although the coordinators know an earlier one. */
  record AcceptLoss(long incarnationSinceMs) implements Entry {}

  sealed interface Offer {}

  /** It is no move, since it names the place in its list that it continues from. */
  record OfList(ListUpdate update) implements Entry {}

  /**
   * A piece of an encoded move that fits into no entry. See {@link MoveParts}.
   *
   * @param checksum that of the whole move, which tells its parts from another's
   * @param from how many of its bytes come before these
   */
  record Part(long checksum, int from, boolean isLast, byte[] bytes) implements Entry {}

  /**
   * A batch to save.
   *
   * @param sifting what its proposer found, if its rows have ids or some were skipped
   */
  record Fresh(byte[] batch, @Nullable Sifting sifting) implements Offer {}

  /**
   * The repeats have been taken out of a batch. Since level 15.
   *
   * @param checkedSeq no event before this number has an id of the batch
   * @param catalogVersion the catalog whose UNIQUE it went by
   * @param marks those of the rows that are left
   */
  record Sifting(long checkedSeq, long catalogVersion, RowMarks marks, Receipt.Skipped skipped) {}

  /** A retry that the proposer could answer already, or a batch that it has refused. */
  record Answered(Receipt receipt) implements Offer {}

  /**
   * A move of the leader. Moves are numbered, and one that is out of turn is ignored: it was worked
   * out from a state that has since changed.
   */
  sealed interface Move extends Entry {
    long step();
  }

  /**
   * Nothing more will be saved at or before this beat.
   *
   * @param leapMs how much of the way to it only wall clocks vouch for. That ages no batch.
   */
  record Close(long step, long beat, long leapMs) implements Move {}

  /**
   * What the site tells the coordinators next.
   *
   * @param complete whether, with this, the filter holds for every closed event
   * @param answers whether it answers urgent requests
   * @param carried old terms, written again so that the log before them can be trimmed
   * @param carriedAll whether all terms have now been carried past the last checkpoint
   */
  record Report(
      long step,
      boolean complete,
      boolean answers,
      List<Note> notes,
      List<Statement> carried,
      boolean carriedAll)
      implements Move {}

  /** It compiles a portion of the new rules, and is repeated until none is left. */
  record Adopt(long step, Message.Catalog catalog) implements Move {}

  /**
   * At this instant there was no rule that the site's catalog lacks. With {@code Time.MAX_TIME},
   * the site keeps events only for the rules that it has, until the next of these.
   */
  record Confirm(long step, long atMs) implements Move {}

  /** Begins or ends a {@link RollbackCheck}. */
  record Resume(long step, RollbackCheck.Doubt doubt) implements Move {}

  /** Holds off batches, so that the checkpoint that follows can state the next event number. */
  record Seal(long step) implements Move {}

  /**
   * A place from which a member can start to replay the log.
   *
   * @param seqOffset see {@code EventStore#skipPublicSeqs}
   * @param confirmedMs the instant of the last {@link Confirm}, or {@code Time.MAX_TIME}
   * @param lists the earlier entries that such a replay needs
   * @param archived some events of each archive in use, since level 12
   * @param lastBatches see {@code EventStore#lastSaved}. Below level 13 the log does not say.
   */
  record Checkpoint(
      long step,
      Message.Incarnation incarnation,
      RollbackCheck.Doubt doubt,
      long nextSeq,
      long seqOffset,
      long savedAtMs,
      long closedBeat,
      long nextReport,
      Message.Catalog catalog,
      long confirmedMs,
      List<Statement> allowances,
      Map<String, Long> bookmarks,
      ListAnchors lists,
      List<ArchiveSample> archived,
      Optional<Map<String, LastBatches.Last>> lastBatches)
      implements Move {}
}
