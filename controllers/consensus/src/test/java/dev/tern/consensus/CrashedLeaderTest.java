package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.net.Peers;
import dev.tern.node.Loop;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashedLeaderTest {
  private static final long FOR_GOOD = Long.MAX_VALUE / 2;

  /** The followers take the leader for just heard, for good, so no silence is ever long enough. */
  @Test
  void itsClosedLinksStartAnElectionWhereItsSilenceWouldNot(@TempDir Path root) throws Exception {
    VarHandle heardAt =
        MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup())
            .findVarHandle(NodeImpl.class, "lastLeaderTimestamp", long.class);
    try (var members = new Members(root, Map.of(), "a", "b", "c")) {
      members.slowDown(SlowLine.QUICK);
      members.found().save("a", "before");
      String leader = members.leader();
      List<String> followers = members.others(leader);
      for (String name : followers) {
        NodeImpl node = members.part(name, "node", NodeImpl.class);
        Peers peers = members.part(name, "peers", Peers.class);
        Loop loop = members.part(name, "loop", Loop.class);
        ReplicatedLog<Integer> log = members.log(name);
        Runnable deceive =
            () -> {
              if (!leader.equals(log.status().leader())) {
                heardAt.compareAndSet(node, FOR_GOOD, 0L);
              } else if (peers.link(leader) != null) {
                heardAt.setVolatile(node, FOR_GOOD);
              }
            };
        CompletableFuture.runAsync(() -> loop.every(1_000_000, deceive), loop).join();
      }
      members.hold(List.of(leader), followers);
      members.await("the lease to end", () -> !members.log(leader).leads());
      // It no longer leads, so it asks nobody to stand.
      members.stop(leader);
      members.read(followers.getFirst());
      members.save(followers.getFirst(), "after");
      assertThat(members.read(followers.getLast())).containsExactly("before", "after");
    }
  }
}
