package dev.insitu.protocol.list;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BeginListUpload;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.StageListPiece;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the commands that change a list. Each may be logged twice. */
public final class ListCommands {
  private static final long LEFT_OUT = 1L << 62;

  private ListCommands() {}

  /** The id of the run with the entries that an upload removes. */
  public static long leftOutRun(long upload) {
    return upload | LEFT_OUT;
  }

  /** The upload that a run belongs to. */
  public static long uploadOf(long run) {
    return run & ~1L & ~LEFT_OUT;
  }

  public static Command create(String list) {
    return begin(list, 0);
  }

  /** The upload's number is even, above 0, below 2^62, and new to the list. */
  public static Command begin(String list, long upload) {
    return begin(BeginListUpload.newBuilder().setList(list).setUpload(upload));
  }

  public static Command begin(BeginListUpload.Builder begin) {
    return of(CommandBody.newBuilder().setBeginListUpload(begin));
  }

  public static Command stage(String list, long run, int number, ByteString changes) {
    return of(
        CommandBody.newBuilder()
            .setStageListPiece(
                StageListPiece.newBuilder()
                    .setList(list)
                    .setRun(run)
                    .setNumber(number)
                    .setChanges(changes)));
  }

  /** Gives some entries of an upload their reasons and expiries. It needs level 16. */
  public static Command annotate(String list, long upload, List<ListEntry> entries) {
    return of(
        CommandBody.newBuilder()
            .setStageListPiece(
                StageListPiece.newBuilder().setList(list).setRun(upload).addAllAnnotated(entries)));
  }

  /** Every piece of the runs must be in the log. */
  public static Command commit(
      String list, ListRun base, @Nullable ListRun difference, long nowMs) {
    CommitListUpload.Builder commit =
        CommitListUpload.newBuilder().setList(list).setBase(base).setAtMs(nowMs);
    return commit(difference == null ? commit : commit.setDifference(difference));
  }

  public static Command commit(CommitListUpload.Builder commit) {
    return of(CommandBody.newBuilder().setCommitListUpload(commit));
  }

  public static Command edit(String list, ListEntry entry, long nowMs) {
    return edit(EditList.newBuilder().setList(list).setEntry(entry).setAtMs(nowMs));
  }

  public static Command edit(EditList.Builder edit) {
    return of(CommandBody.newBuilder().setEditList(edit));
  }

  private static Command of(CommandBody.Builder body) {
    return new Command.Envelope(body.build());
  }
}
