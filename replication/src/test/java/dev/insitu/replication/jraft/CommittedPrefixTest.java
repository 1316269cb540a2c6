package dev.insitu.replication.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import dev.insitu.replication.disk.LogPosition;
import org.junit.jupiter.api.Test;

class CommittedPrefixTest {
  private final CommittedPrefix prefix = new CommittedPrefix(new LogPosition(3, 10));

  @Test
  void onlyALaterTermWithinItConflicts() {
    assertThat(prefix.conflictsWith(request(2, 8, 2, 3, 4))).isFalse();
    assertThat(prefix.conflictsWith(request(4, 11))).isFalse();
    assertThat(prefix.conflictsWith(request(2, 8, 2, 4))).isTrue();
    assertThat(prefix.conflictsWith(request(4, 10))).isTrue();
  }

  @Test
  void aRequestKeepsJustTheEntriesAfterIt() {
    assertThat(prefix.skipIn(request(2, 8, 2, 3, 4, 5))).isEqualTo(request(3, 10, 4, 5));
    assertThat(prefix.skipIn(request(1, 5, 1, 2))).isEqualTo(request(3, 10));
    assertThat(prefix.skipIn(request(3, 10, 4))).isEqualTo(request(3, 10, 4));
  }

  /** Each entry holds its term's digit, as many times as that says. */
  private static AppendEntriesRequest request(long previousTerm, long previousIndex, int... terms) {
    var request = AppendEntriesRequest.newBuilder().setGroupId("").setServerId("").setPeerId("");
    request
        .setTerm(5)
        .setCommittedIndex(0)
        .setPrevLogTerm(previousTerm)
        .setPrevLogIndex(previousIndex);
    StringBuilder data = new StringBuilder();
    for (int term : terms) {
      request.addEntries(
          EntryMeta.newBuilder().setType(EntryType.ENTRY_TYPE_DATA).setTerm(term).setDataLen(term));
      data.append(Integer.toString(term).repeat(term));
    }
    return request.setData(ByteString.copyFromUtf8(data.toString())).build();
  }
}
