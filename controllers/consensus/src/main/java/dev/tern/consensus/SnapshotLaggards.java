package dev.tern.consensus;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.Message;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Tells, from what the leader sends, whether some follower is still on its way to the newest
 * snapshot. The next snapshot drops the log before that one. A follower that takes longer to copy
 * and load a snapshot than the leader takes to make two would otherwise start over for ever. Used
 * on the loop.
 */
final class SnapshotLaggards {
  /** Covers the pause between one request's answer and the next request. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier clockNanos;
  private final LongSupplier snapshotIndex;
  private int unanswered;
  private long answeredNanos;

  SnapshotLaggards(LongSupplier clockNanos, LongSupplier snapshotIndex) {
    this.clockNanos = clockNanos;
    this.snapshotIndex = snapshotIndex;
    answeredNanos = clockNanos.getAsLong() - LINGER_NANOS;
  }

  /** Returns the callback with which to send the request. */
  InvokeCallback watch(Message request, InvokeCallback callback) {
    if (!(request instanceof InstallSnapshotRequest
        || (request instanceof AppendEntriesRequest append
            && append.getEntriesCount() > 0
            && append.getPrevLogIndex() < snapshotIndex.getAsLong()))) {
      return callback;
    }
    unanswered++;
    return (reply, error) -> {
      unanswered--;
      if (error == null && !(reply instanceof ErrorResponse)) {
        answeredNanos = clockNanos.getAsLong();
      }
      callback.complete(reply, error);
    };
  }

  /** An offer will follow once the snapshot that is being written is there. */
  void expect() {
    answeredNanos = clockNanos.getAsLong();
  }

  boolean any() {
    return unanswered > 0 || clockNanos.getAsLong() - answeredNanos < LINGER_NANOS;
  }
}
