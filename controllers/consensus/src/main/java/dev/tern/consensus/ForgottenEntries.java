package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.gate.Eras;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.consensus.jraft.LogMarks;
import dev.tern.consensus.net.PeerLink;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that this member has resumed as leader from an image of its memory. It wrote every
 * entry of its term, so a peer with one that it lacks has it from the forgotten time. What it has
 * appended since may make its log the longer, which must not win for that, even after a restart.
 * Used on the loop.
 */
final class ForgottenEntries {
  private final NodeImpl node;
  private final DataFolder folder;
  private final LogMarks marks;
  private final Set<PeerLink> holders = new HashSet<>();

  /** A leader sends entries before it has saved them, so a later process may lack its last ones. */
  private boolean ledInThisProcess;

  ForgottenEntries(NodeImpl node, DataFolder folder, LogMarks marks) {
    this.node = node;
    this.folder = folder;
    this.marks = marks;
  }

  void leads(long term) {
    folder.leads(term);
    ledInThisProcess = true;
  }

  void linked(PeerLink link) {
    LogEnd theirs = link.logAtHello();
    if (theirs.term() == folder.ledTerm()
        && wroteTheEnd()
        && ((ledInThisProcess && theirs.index() > last().getIndex())
            || LogMarks.differ(link.markAtHello(), marks.at(theirs.index())))) {
      holders.add(link);
    }
  }

  private LogId last() {
    return JRaftInternals.log(node).getLastLogId(false);
  }

  /** What an earlier era lost has been given up. */
  private boolean wroteTheEnd() {
    long led = folder.ledTerm();
    return last().getTerm() == led && Eras.of(led) == Eras.of(folder.promises().term());
  }

  /** A peer on one of these links that has such an entry, until this log has a later leader's. */
  @Nullable String holder(Collection<PeerLink> links) {
    holders.removeIf(link -> !links.contains(link) || !wroteTheEnd());
    return holders.stream().map(PeerLink::name).findAny().orElse(null);
  }
}
