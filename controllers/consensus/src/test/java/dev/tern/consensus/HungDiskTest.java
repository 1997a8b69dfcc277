package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Pause;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Followers commit without the leader's disk, until JRaft has 16,384 writes queued for it. */
class HungDiskTest {
  private static final int CHANGES = 17_000;
  private static final int AT_ONCE = 100;
  private static final Map<String, Long> TUNING =
      Map.of("snapshot_after_bytes", 1L << 30, "max_group_changes", 1L);

  @TempDir Path root;

  /** Every write to a member's folder ends under this lock, so holding it hangs the disk. */
  private static Object disk(Members members, String name) throws ReflectiveOperationException {
    return members.part(name, "folder", Object.class);
  }

  private static List<CompletableFuture<Outcome<Integer>>> propose(
      Members members, String name, int from) {
    return IntStream.range(from, from + AT_ONCE)
        .mapToObj(i -> members.propose(name, "change " + i))
        .toList();
  }

  private static void assertApplied(List<CompletableFuture<Outcome<Integer>>> outcomes) {
    outcomes.forEach(outcome -> assertThat(outcome.join()).isInstanceOf(Outcome.Applied.class));
  }

  /** It has to save a term, with JRaft's lock held. */
  @Test
  void aMemberWhoseDiskHangsSaysSo() throws Exception {
    try (var members = new Members(root, TUNING, "a", "b", "c").found()) {
      String leader = members.leader();
      String hung = members.followers().getFirst();
      synchronized (disk(members, hung)) {
        members.stop(leader);
        members.awaitWaiting(hung, "has not finished a write");
        assertThat(members.log(hung).ready()).isFalse();
        assertThat(members.propose(hung, "refused").join()).isInstanceOf(Outcome.Refused.class);
      }
      members.save(hung, "saved");
    }
  }

  @Test
  void aLeaderWhoseDiskHangsHandsOver() throws Exception {
    try (var members = new Members(root, TUNING, "a", "b", "c").found()) {
      String leader = members.leader();
      String follower = members.followers().getFirst();
      synchronized (disk(members, leader)) {
        for (int from = 0; from < CHANGES; from += AT_ONCE) {
          assertApplied(propose(members, follower, from));
        }
      }
      assertThat(members.read(leader)).hasSize(CHANGES).doesNotHaveDuplicates();
    }
  }

  @Test
  void aQuietLeaderWhoseDiskHangsHandsOverToo() throws Exception {
    try (var members = new Members(root, TUNING, "a", "b", "c").found()) {
      String leader = members.leader();
      List<String> followers = members.others(leader);
      synchronized (disk(members, leader)) {
        members.save(followers.getFirst(), "one");
        members.await(
            "another leader", () -> followers.stream().anyMatch(name -> members.log(name).leads()));
      }
    }
  }

  @Test
  void aLeaderWhoseOnlyFollowersDiskHangsIsNotReady() throws Exception {
    try (var members = new Members(root, TUNING, "a", "b", "c").found()) {
      members.stop(members.followers().getLast());
      String leader = members.leader();
      synchronized (disk(members, members.others(leader).getFirst())) {
        var _ = members.propose(leader, "in doubt");
        members.awaitWaiting(leader, "majority");
        assertThat(members.propose(leader, "refused").join()).isInstanceOf(Outcome.Refused.class);
      }
      members.save(leader, "saved");
    }
  }

  /** A vote is saved on the loop, so its member sends no ping meanwhile. */
  @Test
  void aChangeOutlastsAVoteThatIsSlowToBeSaved() throws Exception {
    var tuning = Map.of("election_timeout_ms", 500L);
    try (var members = new Members(root, tuning, "a", "b", "c").found()) {
      String leader = members.leader();
      List<String> followers = members.others(leader);
      CompletableFuture<Outcome<Integer>> outcome;
      synchronized (disk(members, followers.getFirst())) {
        members.stop(leader);
        outcome = members.propose(followers.getLast(), "meanwhile");
        Pause.sleep(Duration.ofSeconds(1));
      }
      assertApplied(List.of(outcome));
    }
  }
}
