package dev.tern.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import dev.tern.consensus.net.PeerNames;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class CorrectedRepliesTest {
  /** JRaft knows such a name in a form with percent signs, and takes its own errors for formats. */
  @Test
  void aRefusalThatNamesAMemberOutsideAsciiIsSent() {
    var replies = new ArrayList<Message>();
    String reason = "Peer " + PeerNames.id("zürich") + " is not in current configuration";
    CorrectedReplies.closure(replies::add).run(new Status(RaftError.EPERM, "%s", reason));
    assertThat(((ErrorResponse) replies.getFirst()).getErrorMsg()).isEqualTo(reason);
  }
}
