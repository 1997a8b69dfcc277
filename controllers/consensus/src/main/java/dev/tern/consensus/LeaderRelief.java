package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.node.Loop;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader that is slow, far from the rest or stalled ask another to lead. Used on the loop.
 */
record LeaderRelief(
    String self,
    Loop loop,
    NodeImpl node,
    DataFolder folder,
    Applier<?> applier,
    Leadership leadership,
    RestartGateRunner gateRunner,
    Availability availability,
    RaftCalls calls,
    Handover handover,
    StallDetector stall) {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderRelief.class);

  /**
   * @param anyLags whether a follower is still being sent old entries. It could not win, and it may
   *     be any of them
   */
  void handOverIfSlow(boolean anyLags) {
    Sequencer leading = anyLags ? null : leadership.sequencer();
    List<String> heirs = leading == null ? List.of() : gateRunner.members();
    String heir = handover.tick(heirs, leading != null && leading.blocked(), loop.nanoTime());
    if (heir != null) {
      LOG.warn(
          "{} is far slower or farther from the rest than {}, and asks it to lead", self, heir);
      handOver(heir);
    }
  }

  /** The sequencer is started and fed by the apply thread, so it is left out of this. */
  void handOverIfStalled(List<String> members) {
    long term = folder.promises().term();
    boolean leads = node.isLeader(false);
    long applied = node.getLastAppliedLogIndex();
    if (availability.diskHangs()) {
      stall.tick(true, 0);
    } else {
      stall.tick(
          JRaftInternals.committedIndex(node) > applied
              || (leads && !new Leader(self, term).equals(leadership.leader())),
          applied + applier.applied().index());
    }
    String heir = leads ? stall.heir(members) : null;
    if (heir != null) {
      LOG.warn("{} has stopped applying or saving the log, and asks {} to lead", self, heir);
      calls.askToStand(heir, term);
    }
  }

  void handOver(String heir) {
    Sequencer leading = leadership.sequencer();
    if (leading != null) {
      leading.restAndThen(() -> calls.askToStand(heir, leading.term));
    }
  }
}
