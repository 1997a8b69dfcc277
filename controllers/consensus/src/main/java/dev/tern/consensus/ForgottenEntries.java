package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.consensus.net.PeerLink;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that this process has resumed as leader from an image of its memory. It wrote every
 * entry of its term, so a peer with one that it lacks has it from the forgotten time. What it has
 * appended since may make its log the longer, which must not win for that. Used on the loop.
 */
final class ForgottenEntries {
  private static final long UNKNOWN = 0;

  private final NodeImpl node;
  private final Set<PeerLink> holders = new HashSet<>();
  private long ledTerm = -1;

  ForgottenEntries(NodeImpl node) {
    this.node = node;
  }

  /** What a hello says of the entry with which its log ends. */
  long digestAt(long index) {
    LogEntry entry = JRaftInternals.log(node).getEntry(index);
    return entry == null || entry.getData() == null ? UNKNOWN : Batch.digest(entry.getData());
  }

  void leads(long term) {
    ledTerm = term;
  }

  void linked(PeerLink link) {
    LogEnd theirs = link.logAtHello();
    LogId own = last();
    if (theirs.term() == ledTerm
        && own.getTerm() == ledTerm
        && (theirs.index() > own.getIndex()
            || differ(link.digestAtHello(), digestAt(theirs.index())))) {
      holders.add(link);
    }
  }

  private LogId last() {
    return JRaftInternals.log(node).getLastLogId(false);
  }

  private static boolean differ(long one, long other) {
    return one != UNKNOWN && other != UNKNOWN && one != other;
  }

  /** A peer on one of these links that has such an entry, until this log has a later leader's. */
  @Nullable String holder(Collection<PeerLink> links) {
    holders.removeIf(link -> !links.contains(link) || last().getTerm() != ledTerm);
    return holders.stream().map(PeerLink::name).findAny().orElse(null);
  }
}
