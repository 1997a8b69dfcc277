package dev.tern.consensus.net;

import com.alipay.sofa.jraft.rpc.CliRequests;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.tern.node.ProtocolException;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The JRaft messages that may cross a link: a byte for the kind, then the protobuf encoding. */
final class RaftMessages {
  /** The position is the kind: add at the end. */
  private static final List<Message> KINDS =
      List.of(
          RpcRequests.AppendEntriesRequest.getDefaultInstance(),
          RpcRequests.AppendEntriesResponse.getDefaultInstance(),
          RpcRequests.ErrorResponse.getDefaultInstance(),
          RpcRequests.ReadIndexRequest.getDefaultInstance(),
          RpcRequests.ReadIndexResponse.getDefaultInstance(),
          RpcRequests.RequestVoteRequest.getDefaultInstance(),
          RpcRequests.RequestVoteResponse.getDefaultInstance(),
          RpcRequests.TimeoutNowRequest.getDefaultInstance(),
          RpcRequests.TimeoutNowResponse.getDefaultInstance(),
          RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
          RpcRequests.InstallSnapshotResponse.getDefaultInstance(),
          RpcRequests.GetFileRequest.getDefaultInstance(),
          RpcRequests.GetFileResponse.getDefaultInstance(),
          RpcRequests.PingRequest.getDefaultInstance(),
          CliRequests.ChangePeersRequest.getDefaultInstance());

  private RaftMessages() {}

  static void write(ByteBuf out, Message message) {
    int kind = 0;
    while (KINDS.get(kind).getClass() != message.getClass()) {
      kind++;
    }
    out.writeByte(kind).writeBytes(message.toByteArray());
  }

  static Message read(ByteBuf in) {
    Message kind = KINDS.get(in.readUnsignedByte());
    try {
      return kind.getParserForType().parseFrom(in.nioBuffer());
    } catch (InvalidProtocolBufferException e) {
      throw new ProtocolException("a Raft message cannot be read: " + e.getMessage());
    }
  }
}
