package dev.insitu.benchmarks;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A table of subscribers, as the updates that bring it to a site. */
public final class SampleTable {
  public static final TableSchema SUBS =
      Script.parseTable(
          "CREATE TABLE subs (msisdn TEXT PRIMARY KEY, cap DECIMAL(10, 2), segment TEXT)");

  private static final List<String> SEGMENTS = List.of("prepaid", "consumer", "business", "m2m");

  private SampleTable() {}

  /** The numbers rise with the row. */
  public static String phone(int row, boolean isListed) {
    return "+385" + (900_000_000 + 9 * row + (isListed ? row % 7 : 8));
  }

  /**
   * Hands on so many rows and those of some further phones, and returns their bytes. No phone
   * spends as much as its limit.
   *
   * @param limits how many different ones there are
   */
  public static long send(
      int count, SortedSet<String> further, int limits, Consumer<ListUpdate> site) {
    SplittableRandom random = new SplittableRandom(1);
    Function<String, Change> rowOf =
        phone ->
            TableRows.of(
                SUBS,
                List.of(
                    new Value.Text(phone),
                    new Value.Int(100_000_000 + 1_000_000 / limits * random.nextLong(limits)),
                    new Value.Text(SEGMENTS.get(random.nextInt(SEGMENTS.size())))));
    Iterator<Change> rows =
        Changes.merge(
            List.of(
                IntStream.range(0, count).mapToObj(row -> phone(row, true)).map(rowOf).iterator(),
                further.stream().map(rowOf).iterator()));
    ListUpdate.Builder update = ListUpdate.newBuilder().setList(SUBS.name());
    long bytes = 0;
    for (int number = 0; rows.hasNext(); number++) {
      ListPiece.Builder piece =
          ListPiece.newBuilder()
              .setRun(ListRun.newBuilder().setId(2).setChanges((long) count + further.size()))
              .setNumber(number)
              .setChanges(ChangeWriter.piece(rows, ChangeWriter.PIECE_BYTES));
      bytes += piece.getChanges().size();
      site.accept(update.setPiece(piece.setLast(!rows.hasNext())).build());
    }
    ListEdits.Builder end =
        ListEdits.newBuilder().setRun(2).setTo(ListVersion.newBuilder().setNumber(1));
    site.accept(update.setEdits(end.setComplete(true)).build());
    return bytes;
  }
}
