package dev.tern.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import dev.tern.consensus.gate.LogEnd;
import org.junit.jupiter.api.Test;

class AppliedEntryFilterTest {
  private static AppendEntriesRequest request(LogEnd previous, String... entries) {
    var request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("tern")
            .setServerId("a")
            .setPeerId("b")
            .setTerm(3)
            .setCommittedIndex(7)
            .setPrevLogTerm(previous.term())
            .setPrevLogIndex(previous.index());
    for (String entry : entries) {
      request.addEntries(
          EntryMeta.newBuilder()
              .setTerm(2)
              .setType(EntryType.ENTRY_TYPE_DATA)
              .setDataLen(entry.length()));
      request.setData(request.getData().concat(ByteString.copyFromUtf8(entry)));
    }
    return request.build();
  }

  @Test
  void onlyTheEntriesAfterTheSnapshotAreLeft() {
    AppendEntriesRequest sent = request(new LogEnd(1, 4), "five", "", "seven", "eight");
    assertThat(AppliedEntryFilter.after(new LogEnd(1, 4), sent)).isSameAs(sent);
    assertThat(AppliedEntryFilter.after(new LogEnd(2, 6), sent))
        .isEqualTo(request(new LogEnd(2, 6), "seven", "eight"));
    assertThat(AppliedEntryFilter.after(new LogEnd(2, 8), sent)).isEqualTo(request(LogEnd.EMPTY));
  }
}
