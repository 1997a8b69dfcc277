package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.Message;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.disk.SnapshotFile;
import dev.tern.consensus.jraft.CorrectedReplies;
import dev.tern.consensus.net.Peers;
import dev.tern.node.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Begins snapshots when they are due, and fits them around those sent to followers. Used on the
 * loop.
 */
final class SnapshotOffers {
  private final Loop loop;
  private final NodeImpl node;
  private final DataFolder folder;
  private final SnapshotSchedule schedule;
  private final Applier<?> applier;
  private final Peers peers;
  private final Leadership leadership;
  private final SnapshotLaggards laggards;

  SnapshotOffers(
      Loop loop,
      NodeImpl node,
      DataFolder folder,
      SnapshotSchedule schedule,
      Applier<?> applier,
      Peers peers,
      Leadership leadership) {
    this.loop = loop;
    this.node = node;
    this.folder = folder;
    this.schedule = schedule;
    this.applier = applier;
    this.peers = peers;
    this.leadership = leadership;
    laggards = new SnapshotLaggards(loop::nanoTime, () -> applier.snapshotEnd().index());
  }

  /** Whether a follower is being sent a snapshot, or the entries after it. */
  boolean anyUnderWay() {
    return laggards.any();
  }

  void tick() {
    if (schedule.begin(loop.nanoTime(), laggards.any())) {
      write();
    }
  }

  /** The callback to send a request with; or null if it is not to be sent, and has its answer. */
  @Nullable InvokeCallback watch(String peer, Message request, InvokeCallback callback) {
    if (!(request instanceof InstallSnapshotRequest install)) {
      return laggards.watch(request, callback);
    }
    if (peers.link(peer) != null && mustWait()) {
      callback.complete(null, new RemotingException("a newer snapshot is being written"));
      return null;
    }
    return laggards.watch(request, replacingIfUnusable(install, callback));
  }

  /** JRaft makes the folder under a lock that elections need, so the wait for room comes first. */
  private void write() {
    Thread.startVirtualThread(
        () -> {
          folder.awaitRoomForSnapshot();
          node.snapshot(_ -> schedule.ended());
        });
  }

  /**
   * A fresh snapshot leaves a returning member less to replay. And if a newer one were finished
   * during the copy, JRaft would send that too.
   */
  private boolean mustWait() {
    if (!laggards.any() && schedule.beginForOffer(loop.nanoTime())) {
      write();
    }
    boolean waits = schedule.nearlyWritten(loop.nanoTime());
    if (waits) {
      laggards.expect();
    }
    return waits;
  }

  /** Later snapshots would link a damaged part, and the member would never catch up. */
  private InvokeCallback replacingIfUnusable(InstallSnapshotRequest sent, InvokeCallback callback) {
    return (reply, error) -> {
      Sequencer leading = leadership.sequencer();
      if (CorrectedReplies.failedWith(SnapshotFile.UNUSABLE, reply)
          && leading != null
          && applier.replaceSnapshot(sent.getMeta().getLastIncludedIndex())) {
        leading.appendEmpty();
      }
      callback.complete(reply, error);
    };
  }
}
