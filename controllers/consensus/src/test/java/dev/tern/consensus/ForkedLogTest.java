package dev.tern.consensus;

import static dev.tern.consensus.ListMachine.BREAK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.RaftOptions;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.consensus.jraft.SyntheticMessages;
import dev.tern.consensus.net.PeerNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A leader that resumes from an image of its memory writes other entries under terms and indexes
 * that it has used before. The tests write those into a stopped member's log. No witness runs.
 */
class ForkedLogTest {
  private static final String WITHOUT_C = "members";

  @TempDir Path root;
  private Members members;

  @AfterEach
  void stop() throws IOException {
    members.close();
  }

  private void found() {
    members = new Members(root, Map.of(), "a", "b", "c");
    members.found().save("a", "before");
  }

  /** Returns its entry, once all that run have that on disk and applied. */
  private LogEnd save(String command) {
    members.save("a", command);
    members.running.keySet().forEach(members::read);
    long last = members.log("a").status().appliedIndex();
    members.await(
        "the disks",
        () ->
            members.running.values().stream()
                .allMatch(it -> it.log().status().lastIndex() >= last));
    for (long index = last; ; index--) {
      LogEntry entry = entry("a", index);
      if (entry.getType() == EntryType.ENTRY_TYPE_DATA
          && !Batch.decode(entry.getData()).commands().isEmpty()) {
        return new LogEnd(entry.getId().getTerm(), index);
      }
    }
  }

  private LogEntry entry(String name, long index) {
    return Uncheck.get(() -> members.part(name, "folder", DataFolder.class).entry(index));
  }

  private void rewrite(String name, LogEnd from, String... commands) throws IOException {
    try (var folder =
        new DataFolder(members.data(name), members.cluster.member(name), false, 1 << 20)) {
      folder.keepNote();
      var log = folder.storage(e -> fail(e)).createLogStorage("", new RaftOptions());
      log.truncateSuffix(from.index() - 1);
      long index = from.index();
      for (String command : commands) {
        var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index++, from.term()));
        if (command.equals(WITHOUT_C)) {
          entry.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
          entry.setPeers(PeerNames.configuration(List.of("a", "b")).getPeers());
        } else {
          var proposed = new ProposedCommand(1, index, command.getBytes(UTF_8));
          entry.setData(new Batch(0, 0, List.of(proposed), 0).encode(0));
        }
        log.appendEntry(entry);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"stray", "stray,second,third", WITHOUT_C})
  void aResumedLeadersOwnEntriesMakeWayForTheTrueOnes(String strays) throws IOException {
    found();
    LogEnd saved = save("saved");
    save("too");
    members.stop("a");
    rewrite("a", saved, strays.split(",", -1));
    members.stop("b", "c");
    members.start("b", "c");
    members.save("b", "after");
    members.start("a");
    assertThat(members.read("a")).containsExactly("before", "saved", "too", "after");
    members.stop("a");
    members.start("a");
    assertThat(members.read("a")).containsExactly("before", "saved", "too", "after");
  }

  /**
   * The leader appends two entries, where a follower has a forgotten one. Returns the leader, which
   * alone still runs.
   */
  private String forkUnderTheLeader() throws IOException {
    members = new Members(root, Map.of("election_timeout_ms", 1000L), "a", "b", "c");
    members.slowDown(1L << 30);
    members.found();
    LogEnd before = save("before");
    String resumed = members.leader();
    List<String> others = members.others(resumed);
    members.hold(List.of(resumed), others);
    for (int stray = 1; stray <= 2; stray++) {
      long index = before.index() + stray;
      var _ = members.propose(resumed, "stray");
      members.await("its entry", () -> members.log(resumed).status().lastIndex() >= index);
    }
    members.stop(others.getFirst(), others.getLast());
    rewrite(others.getFirst(), new LogEnd(before.term(), before.index() + 1), "saved");
    members.heal();
    return resumed;
  }

  private void startAllBut(String name) {
    Stream.of("a", "b", "c").filter(other -> !other.equals(name)).forEach(members::start);
  }

  @Test
  void aResumedLeadersLongerLogDoesNotWinAgainstAMemberInReach() throws IOException {
    String resumed = forkUnderTheLeader();
    startAllBut(resumed);
    assertThat(members.read(resumed)).startsWith("before", "saved");
  }

  /** By then its vote is of a later term. The witness that follows a reboot knows nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOnceItHasBeenRestarted(boolean rebooted) throws IOException {
    String resumed = forkUnderTheLeader();
    NodeImpl node = members.part(resumed, "node", NodeImpl.class);
    SyntheticMessages.spendVote(node, members.log(resumed).status().term() + 1);
    members.stop(resumed);
    members.start(resumed);
    members.stop(resumed);
    if (rebooted) {
      members.loseNote(resumed);
    }
    members.start(resumed);
    startAllBut(resumed);
    assertThat(members.read(resumed)).containsExactly("before", "saved");
  }

  /** Every gate then asks for the longest log, and its holder must not lead. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterALossOfPowerItWaitsForAnOperator(boolean givenUp) throws IOException {
    String resumed = forkUnderTheLeader();
    members.losePower();
    members.start("a", "b", "c");
    members.awaitWaiting(resumed, "has an entry that " + resumed + " has forgotten");
    if (givenUp) {
      members.log(members.others(resumed).getFirst()).trustDisk().join();
      assertThat(members.read(resumed)).containsExactly("before", "stray", "stray", BREAK);
    } else {
      members.stop(resumed);
      members.wipe(resumed);
      members.start(resumed);
      assertThat(members.read(resumed)).containsExactly("before", "saved");
    }
  }

  /** A leader sends entries before it has saved them, so this is no sign of a rollback. */
  @Test
  void aRestartedLeaderStillStandsIfALongerLogCannotWin() throws IOException {
    found();
    String leader = members.leader();
    String hung = members.followers().getFirst();
    String behind = members.followers().getLast();
    members.stop(behind);
    members.save(leader, "saved");
    DataFolder folder = members.part(leader, "folder", DataFolder.class);
    members.stop(hung, leader);
    LogEnd end = folder.promises().log();
    rewrite(hung, new LogEnd(end.term(), end.index() + 1), "never saved");
    members.start(hung);
    var freed = members.holdWitnessLinks();
    try {
      members.start(leader, behind);
      assertThat(members.read(behind)).containsExactly("before", "saved");
    } finally {
      freed.complete(null);
    }
  }

  /** Nothing of the leader's log is left to hold them against, but its snapshot's last entry. */
  @Test
  void theyMakeWayForASnapshotToo() throws IOException {
    found();
    LogEnd saved = save("saved");
    // A leader's stop would add entries.
    String resumed = members.followers().getFirst();
    String[] others = members.others(resumed).toArray(String[]::new);
    members.stop(resumed);
    rewrite(resumed, saved, "stray", "second");
    for (String name : others) {
      members.await(
          "the log to go",
          () -> {
            var done = new CompletableFuture<Status>();
            members.part(name, "node", NodeImpl.class).snapshot(done::complete);
            done.join();
            return JRaftInternals.log(members.part(name, "node", NodeImpl.class))
                    .getEntry(saved.index())
                == null;
          });
    }
    members.stop(others);
    members.start(others);
    members.save(others[0], "after");
    members.start(resumed);
    assertThat(members.read(resumed)).containsExactly("before", "saved", "after");
  }

  /** The follower has what the leader wrote before it went back. */
  @Test
  void aFollowerDeposesALeaderThatHasForgottenItsOwnEntry() throws IOException {
    found();
    save("common");
    String follower = members.followers().getFirst();
    DataFolder folder = members.part(follower, "folder", DataFolder.class);
    members.stop(follower);
    LogEnd end = folder.promises().log();
    rewrite(follower, new LogEnd(end.term(), end.index() + 1), "forgotten");
    members.start(follower);
    members.read(follower);
    assertThat(members.log(follower).status().term()).isGreaterThan(end.term());
    save("after");
    assertThat(members.read("a"))
        .endsWith("after")
        .isEqualTo(members.read("b"))
        .isEqualTo(members.read("c"));
  }

  /** The resumed leader has won over a member that lagged. */
  @Test
  void aMemberThatHasAppliedTheTrueEntryStopsTheOthers() throws IOException {
    members = new Members(root, Map.of(), "a", "b", "c");
    members.slowDown(SlowLine.QUICK);
    members.found().save("a", "before");
    LogEnd saved = save("saved");
    members.hold(List.of("a"), List.of("b", "c"));
    members.hold(List.of("b", "c"), List.of("a"));
    members.stop("b", "c");
    rewrite("b", saved, "stray");
    rewrite("c", saved, "stray");
    members.start("b", "c");
    assertThat(members.read("b")).containsExactly("before", "stray");
    members.save("b", "after");
    members.heal();
    members.await(
        "all to stop",
        () -> {
          assertThat(members.machine("a").commands()).containsExactly("before", "saved");
          return members.running.values().stream().allMatch(it -> it.log().inDoubt());
        });
    members.awaitWaiting("b", "a has applied another entry");
  }
}
