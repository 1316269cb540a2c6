package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Codes the library's usual AppendEntries request by how it differs from the one before. */
final class AppendModel {
  private static final byte[] NONE = {};

  static final Append BLANK = new Append(0, 0, 0, 0, false, List.of());

  /**
   * A request whose entries are all of the leader's term, and none is the library's own.
   *
   * @param hasData without entries, this tells a probe from a heartbeat
   */
  record Append(
      long term,
      long previousTerm,
      long previousIndex,
      long committedIndex,
      boolean hasData,
      List<byte[]> entries) {
    byte[] toBytes() {
      var request =
          AppendEntriesRequest.newBuilder()
              .setGroupId("")
              .setServerId("")
              .setPeerId("")
              .setTerm(term)
              .setPrevLogTerm(previousTerm)
              .setPrevLogIndex(previousIndex)
              .setCommittedIndex(committedIndex);
      ByteString.Output data = ByteString.newOutput();
      for (byte[] entry : entries) {
        request.addEntries(
            EntryMeta.newBuilder()
                .setTerm(term)
                .setType(EntryType.ENTRY_TYPE_DATA)
                .setDataLen(entry.length));
        data.write(entry, 0, entry.length);
      }
      return (hasData ? request.setData(data.toByteString()) : request).build().toByteArray();
    }
  }

  /** A request, and the entries that its data is made of. */
  record Parts(AppendEntriesRequest request, List<byte[]> entries) {
    static final Parts BLANK = new Parts(AppendEntriesRequest.getDefaultInstance(), List.of());

    Append asUsual() {
      return new Append(
          request.getTerm(),
          request.getPrevLogTerm(),
          request.getPrevLogIndex(),
          request.getCommittedIndex(),
          request.hasData(),
          entries);
    }

    byte[] toBytes() {
      ByteString data = ByteString.copyFrom(entries.stream().map(ByteString::copyFrom).toList());
      return request.toBuilder().setData(data).build().toByteArray();
    }
  }

  private enum Field {
    TERM,
    PREVIOUS_TERM,
    PREVIOUS_INDEX,
    COMMITTED_INDEX,
    ENTRIES,
    BYTES
  }

  private final Coder coder;
  private final NumberModel numbers;
  private final FlagModel hasData;
  private final FlagModel isEmpty;
  private final UnaryOperator<byte[]> codeEntry;
  private long term;
  private long nextIndex;

  AppendModel(Coder coder, UnaryOperator<byte[]> codeEntry) {
    this.coder = coder;
    this.numbers = new NumberModel(coder, Field.values().length);
    this.hasData = new FlagModel(coder, 2);
    this.isEmpty = new FlagModel(coder, 1);
    this.codeEntry = codeEntry;
  }

  static Optional<Parts> split(byte[] bytes) {
    if (bytes.length == 0) {
      return Optional.empty();
    }
    try {
      AppendEntriesRequest request = AppendEntriesRequest.parseFrom(bytes);
      return Optional.of(new Parts(request, entriesOf(request)));
    } catch (InvalidProtocolBufferException | IndexOutOfBoundsException unusual) {
      return Optional.empty();
    }
  }

  static List<byte[]> entriesOf(AppendEntriesRequest request) {
    List<byte[]> entries = new ArrayList<>();
    int from = 0;
    for (EntryMeta entry : request.getEntriesList()) {
      int until = from + (int) entry.getDataLen();
      entries.add(request.getData().substring(from, until).toByteArray());
      from = until;
    }
    return entries;
  }

  /** For any request with data, such as one that catches a follower up across an election. */
  byte[] code(Parts given) {
    byte[] rest = given.request().toBuilder().clearData().buildPartial().toByteArray();
    rest = coder.bytes(number(Field.BYTES, 0, rest.length), rest);
    try {
      return new Parts(AppendEntriesRequest.parseFrom(rest), entries(given.entries())).toBytes();
    } catch (InvalidProtocolBufferException garbled) {
      throw new WireException("an append is garbled");
    }
  }

  private List<byte[]> entries(List<byte[]> given) {
    return numbers.list(
        Field.ENTRIES.ordinal(),
        given,
        NONE,
        entry -> isEmpty.code(0, entry.length == 0) ? NONE : codeEntry.apply(entry));
  }

  Append code(Append given) {
    term = number(Field.TERM, term, given.term());
    long previousTerm = number(Field.PREVIOUS_TERM, term, given.previousTerm());
    long previousIndex = number(Field.PREVIOUS_INDEX, nextIndex - 1, given.previousIndex());
    long committedIndex = number(Field.COMMITTED_INDEX, previousIndex, given.committedIndex());
    List<byte[]> entries = entries(given.entries());
    nextIndex = previousIndex + entries.size() + 1;
    return new Append(
        term,
        previousTerm,
        previousIndex,
        committedIndex,
        hasData.code(entries.isEmpty() ? 0 : 1, given.hasData()),
        entries);
  }

  private long number(Field field, long known, long given) {
    return numbers.near(field.ordinal(), known, given);
  }
}
