package dev.tern.chassis.session;

import dev.tern.node.Endpoint;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.Reply;
import dev.tern.universal.InterfaceMap;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one connection's flow monitor, and tells edits by hand from the writes of replicas and of
 * the agent.
 */
final class EditDetector {
  private static final Logger LOG = LoggerFactory.getLogger(EditDetector.class);

  /** Of the requests that start and stop the monitor. Jobs use higher ones. */
  static final int XID = 1;

  private final Endpoint address;
  private final Session.Listener listener;
  private final Runnable swapped;
  private boolean midCommit;
  private boolean paused;
  private boolean refused;

  EditDetector(Endpoint address, Session.Listener listener, Runnable swapped) {
    this.address = address;
    this.listener = listener;
    this.swapped = swapped;
  }

  /** Returns whether the reply was about the monitor. */
  boolean handle(Reply reply) {
    if (reply instanceof Reply.Edits edits) {
      if (!edits.events().isEmpty()) {
        judge(edits);
      }
      return true;
    }
    if (reply instanceof Reply.Failure failure && failure.xid() == XID) {
      if (!refused) {
        LOG.warn("only audits find edits at {}: it has no flow monitor", address);
      }
      refused = true;
      return true;
    }
    return false;
  }

  private void judge(Reply.Edits edits) {
    switch (edits.events().getLast().kind()) {
      case OWN -> {}
      case PAUSED, RESUMED -> {
        paused = edits.events().getLast().kind() == FlowEvent.Kind.PAUSED;
        listener.missedEdits();
      }
      case INITIAL, ADDED, REMOVED, MODIFIED -> {
        if (edits.events().stream().allMatch(event -> InterfaceMap.hasTable(event.table()))) {
          midCommit &= edits.more();
          return;
        }
        if (!midCommit) {
          judgeCommit(edits.events());
        }
      }
    }
    midCommit = edits.more();
  }

  private void judgeCommit(List<FlowEvent> events) {
    if (paused) {
      // These may be only part of a swap. But if a monitor was stopped in the pause, the switch
      // may never tell of its end, so the table is checked now.
      listener.missedEdits();
    } else if (VersionSwap.begins(events)) {
      swapped.run();
      if (VersionSwap.sealed(events)) {
        listener.advancedByAnother();
      } else {
        listener.rewrittenByAnother();
      }
    } else {
      listener.edited();
    }
  }
}
