package dev.tern.consensus.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import dev.tern.consensus.disk.SnapshotFile;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers that JRaft would get wrong. */
public final class CorrectedReplies {
  private CorrectedReplies() {}

  /** Wraps a way to reply, for JRaft's handlers. See {@code CorrectedRepliesTest}. */
  public static RpcRequestClosure closure(Consumer<Message> reply) {
    return new RpcRequestClosure(null) {
      @Override
      public void sendResponse(Message response) {
        reply.accept(response);
      }

      // JRaft would take the message for a format, and members' names can have percent signs.
      @Override
      public void run(Status status) {
        sendResponse(error(status.getCode(), status.getErrorMsg()));
      }
    };
  }

  private static ErrorResponse error(int code, @Nullable String message) {
    return ErrorResponse.newBuilder()
        .setErrorCode(code)
        .setErrorMsg(Objects.toString(message, ""))
        .build();
  }

  public static boolean failedWith(RaftError error, @Nullable Object reply) {
    return reply instanceof ErrorResponse response && response.getErrorCode() == error.getNumber();
  }

  /**
   * A member that is told of an I/O error takes it for its own, and stops. See {@code
   * SnapshotTransferTest}.
   */
  public static Message readFile(GetFileRequest request, RpcRequestClosure done) {
    Message reply = FileService.getInstance().handleGetFile(request, done);
    return failedWith(RaftError.EIO, reply)
        ? error(SnapshotFile.UNUSABLE.getNumber(), "the leader cannot read its snapshot")
        : reply;
  }

  /**
   * JRaft counts the leader towards a read's majority even while it is removing itself, when the
   * others can elect another without it. Ask after JRaft has answered. See {@code
   * ReplicatedLogTest}.
   */
  public static boolean mayConfirmRead(NodeImpl node) {
    return node.getCurrentConf().contains(node.getServerId());
  }

  /**
   * As leader, JRaft grants one whenever its slowest follower is late. It refuses a candidate that
   * is not in its own list of members, though that list may be old and the vote needed. So the
   * request is put in a listed member's name.
   */
  public static Message toPreVote(NodeImpl node, RequestVoteRequest vote, long term) {
    return node.isLeader()
        ? RequestVoteResponse.newBuilder().setTerm(term).setGranted(false).build()
        : node.handlePreVoteRequest(
            vote.toBuilder()
                .setServerId(node.getCurrentConf().getPeers().getFirst().toString())
                .build());
  }
}
