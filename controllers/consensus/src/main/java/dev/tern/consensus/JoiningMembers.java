package dev.tern.consensus;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.consensus.net.PeerNames;
import dev.tern.consensus.net.Peers;
import dev.tern.consensus.net.PendingVoters;
import dev.tern.node.Fatal;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has every member's disk name a machine before that gets a vote, since any member may miss the
 * entry that gives it one. A recovery then hears that machine too. The name stays until the log on
 * that disk shows the outcome: the machine is a voter, or a later term has begun without it. Used
 * on the loop.
 */
final class JoiningMembers {
  private final NodeImpl node;
  private final DataFolder folder;
  private final Peers peers;

  /** What will be left open once the disk has the log up to an index. */
  private PendingVoters left;

  private long leftFromIndex;

  /** All whose names this member has had saved, in the last term in which it did so. */
  private PendingVoters named = PendingVoters.NONE;

  JoiningMembers(NodeImpl node, DataFolder folder, Peers peers) {
    this.node = node;
    this.folder = folder;
    this.peers = peers;
    left = folder.growth();
    peers.expect(left);
  }

  /** On the leader: asks all members to save the name, and says whether they have. */
  boolean savedByAll(String newcomer, Collection<String> members) {
    var growth = new PendingVoters(folder.promises().term(), List.of(newcomer));
    named = named.term() == growth.term() ? named.and(growth) : growth;
    add(growth);
    return members.stream().allMatch(member -> peers.hasSaved(member, growth));
  }

  /** On the leader: whether only a later term can show every disk that this one has left again. */
  boolean namedInThisTerm(String name) {
    return named.term() == folder.promises().term() && named.newcomers().contains(name);
  }

  boolean awaitedInThisTerm() {
    return !left.equals(PendingVoters.NONE) && left.term() == folder.promises().term();
  }

  void tick(@Nullable Leader leader, long appliedTerm) {
    if (leader != null) {
      add(stillOpen(peers.growthAt(leader.name()), appliedTerm));
    }
    PendingVoters open = stillOpen(left, appliedTerm);
    if (!open.equals(left)) {
      left = open;
      leftFromIndex = node.getLastLogIndex();
    }
    if (folder.promises().log().index() >= leftFromIndex) {
      save(left);
    }
  }

  /** The entry that ends a change of members is written only once the change is committed. */
  private PendingVoters stillOpen(PendingVoters growth, long appliedTerm) {
    if (appliedTerm > growth.term()) {
      return PendingVoters.NONE;
    }
    List<String> voters = PeerNames.names(node.getCurrentConf());
    return JRaftInternals.formerMembers(node).isEmpty() ? growth.without(voters) : growth;
  }

  private void add(PendingVoters growth) {
    left = left.and(growth);
    save(folder.growth().and(growth));
  }

  private void save(PendingVoters growth) {
    try {
      folder.saveGrowth(growth);
    } catch (IOException e) {
      Fatal.stop(folder.unusable(e));
    }
    peers.expect(folder.growth());
  }
}
