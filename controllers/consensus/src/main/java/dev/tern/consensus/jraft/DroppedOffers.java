package dev.tern.consensus.jraft;

import static dev.tern.consensus.jraft.JRaftInternals.field;
import static dev.tern.consensus.jraft.JRaftInternals.read;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.core.ReplicatorGroupImpl;
import com.alipay.sofa.jraft.util.ThreadId;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Map;

/**
 * If a follower refuses earlier entries while it is being offered a snapshot, JRaft's leader drops
 * the offer but goes on waiting for it. It then sends that follower only heartbeats for as long as
 * it leads. See {@code SnapshotTransferTest}.
 */
public final class DroppedOffers {
  private static final Field GROUP = field(NodeImpl.class, "replicatorGroup");
  private static final Field REPLICATORS = field(ReplicatorGroupImpl.class, "replicatorMap");
  private static final Field STATE = field(Replicator.class, "state");
  private static final Field READER = field(Replicator.class, "reader");

  private DroppedOffers() {}

  /** Has the leader begin again with any such follower. It does not block. */
  public static void renew(NodeImpl leader) {
    for (Object each : ((Map<?, ?>) read(REPLICATORS, read(GROUP, leader))).values()) {
      if (each instanceof ThreadId lock && !lock.isLocked() && waitsInVain(lock.getData())) {
        Thread.startVirtualThread(() -> probe(lock));
      }
    }
  }

  private static boolean waitsInVain(Object replicator) {
    return read(STATE, replicator) == Replicator.State.Snapshot && read(READER, replicator) == null;
  }

  private static void probe(ThreadId lock) {
    Object replicator = lock.lock();
    if (replicator == null) {
      return;
    } else if (!waitsInVain(replicator)) {
      lock.unlock();
      return;
    }
    try {
      STATE.set(replicator, Replicator.State.Probe);
      Method probeAndUnlock = Replicator.class.getDeclaredMethod("sendProbeRequest");
      probeAndUnlock.setAccessible(true);
      probeAndUnlock.invoke(replicator);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft probes a follower otherwise", e);
    }
  }
}
