package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.net.Peers;
import dev.tern.node.Loop;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StallDetectorTest {
  private static final long TICK_NANOS = 25_000_000;

  /** Whom a leader asks in 3 s. */
  private static List<String> heirs(boolean owes, IntToLongFunction applied, boolean peersToo) {
    var stall = new StallDetector(TICK_NANOS);
    List<String> heirs = new ArrayList<>();
    for (int tick = 0; tick < 120; tick++) {
      stall.heard("b", peersToo);
      stall.heard("c", peersToo);
      stall.tick(owes, applied.applyAsLong(tick));
      Optional.ofNullable(stall.heir(List.of("a", "b", "c", "silent"))).ifPresent(heirs::add);
    }
    return heirs;
  }

  @Test
  void afterTwoSecondsItAsksEachFitPeerInTurn() {
    assertThat(heirs(true, _ -> 0, false)).containsExactly("b", "c", "b");
  }

  @Test
  void itKeepsTheLeadIfIdleOrSlowOrNoWorseThanThePeers() {
    assertThat(heirs(false, _ -> 0, false)).isEmpty();
    assertThat(heirs(true, tick -> tick / 70, false)).isEmpty();
    assertThat(heirs(true, _ -> 0, true)).isEmpty();
  }

  @Test
  void aLeaderWhoseApplyThreadIsStuckGivesUpTheLead(@TempDir Path root) throws IOException {
    var freed = new CompletableFuture<Void>();
    try (var members = new Members(root, Map.of(), "a", "b", "c").found()) {
      String stuck = members.leader();
      String follower = members.followers().getFirst();
      members.log(stuck).applyThread().execute(freed::join);
      try {
        // The first few are committed in any case, since several entries may be in flight.
        for (int i = 0; i < 8; i++) {
          assertThat(members.propose(follower, "change " + i).join())
              .isInstanceOf(Outcome.Applied.class);
        }
        assertThat(members.log(stuck).leads()).isFalse();
        members.await("the stuck member to refuse", () -> !members.log(stuck).ready());
      } finally {
        freed.complete(null);
      }
      assertThat(members.read(stuck)).hasSize(8);
    }
  }

  /** It owes nothing while its leader loads too, and as leader it would be no quicker. */
  @Test
  void aMemberThatIsLoadingItsSnapshotIsNoHeir(@TempDir Path root) throws Exception {
    try (var members = new Members(root, Map.of("snapshot_after_bytes", 1024L), "a", "b").found()) {
      Applier<?> applier = members.part("a", "applier", Applier.class);
      DataFolder folder = members.part("a", "folder", DataFolder.class);
      members.await(
          "a snapshot",
          () -> {
            members.save("a", "x".repeat(500));
            return Files.exists(folder.snapshot(applier.snapshotEnd().index()));
          });
      members.stop("a", "b");
      members.mayLoad = new CompletableFuture<>();
      try {
        members.start("a");
        Field field = Peers.class.getDeclaredField("listener");
        field.setAccessible(true);
        var listener = (Peers.Listener) field.get(members.part("a", "peers", Peers.class));
        Loop loop = members.part("a", "loop", Loop.class);
        assertThat(CompletableFuture.supplyAsync(() -> listener.pong("b"), loop).join().heldUp())
            .isTrue();
      } finally {
        members.mayLoad.complete(null);
      }
    }
  }
}
