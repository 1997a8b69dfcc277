package dev.tern.consensus;

import static dev.tern.consensus.ListMachine.BREAK;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.tern.consensus.jraft.CorrectedReplies;
import dev.tern.consensus.jraft.SyntheticMessages;
import dev.tern.consensus.net.PeerNames;
import dev.tern.consensus.net.Peers;
import dev.tern.node.Loop;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real members whose disks are lost or damaged, around changes of members. */
class LostDisksTest {
  @TempDir Path root;
  private Members members;

  private void found(String... names) {
    members = new Members(root, Map.of("log_segment_bytes", 2048L), names).found();
  }

  @AfterEach
  void stop() throws IOException {
    members.close();
  }

  private void saveOnAll(String command) {
    members.save(members.leader(), command);
    long last =
        members.running.values().stream()
            .mapToLong(each -> each.log().status().appliedIndex())
            .max()
            .orElseThrow();
    members.await(
        "every disk to have " + command,
        () ->
            members.running.keySet().stream()
                .allMatch(
                    name ->
                        members.read(name).contains(command)
                            && members.log(name).status().lastIndex() >= last));
  }

  @Test
  void aMemberThatMissedTheGrowthGoesOnWithNobodyUntilAllAreHeard() throws IOException {
    found("a", "b", "c");
    saveOnAll("three");
    members.stop("c");
    Path old = root.resolve("old");
    PathUtils.copyDirectory(members.data("c"), old);
    members.describe("a", "b", "c", "d", "e");
    members.start("c", "d", "e");
    members.read("a");
    members.log("a").changeMembers(Set.of("a", "b", "c", "d", "e")).join();
    saveOnAll("five");
    members.losePower();
    members.wipe("a");
    members.wipe("b");
    members.wipe("c");
    Files.move(old, members.data("c"));
    members.start("a", "b", "c");
    for (String name : List.of("a", "b", "c")) {
      members.awaitWaiting(name, "until it hears from d and e");
    }
    members.start("d", "e");
    assertThat(members.read("c")).containsExactly("three", "five");
  }

  @ParameterizedTest
  @ValueSource(strings = {"first lost", "last lost"})
  void damageOnMostDisksStartsANewHistory(String damaged) throws IOException {
    found("a", "b", "c");
    saveOnAll("kept");
    members.stop("c");
    saveOnAll("first lost");
    saveOnAll("last lost");
    members.losePower();
    for (String name : List.of("a", "b")) {
      members.damage(name, damaged);
      // The repair leaves a log that looks whole at the next start.
      members.start(name);
      members.losePower();
    }
    members.start("a", "b", "c");
    members.vouchOnceAsked("a");
    members.save("c", "after");
    assertThat(members.read("a"))
        .startsWith("kept")
        .endsWith(BREAK, "after")
        .containsOnlyOnce(BREAK)
        .doesNotContain(damaged);
  }

  @Test
  void damageOnOneDiskStartsNone() throws IOException {
    found("a", "b", "c");
    saveOnAll("kept");
    members.losePower();
    members.damage("a", "kept");
    members.start("a", "b", "c");
    assertThat(members.read("a")).containsExactly("kept");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlyDiskLeftIsARemovedMembers(boolean rebooted) throws IOException {
    found("a", "b", "c");
    saveOnAll("kept");
    String removed = members.leader();
    List<String> rest = members.followers();
    members.log(removed).changeMembers(Set.copyOf(rest)).join();
    members.awaitWaiting(removed, "is not one of the cluster's members");
    members.save(rest.getFirst(), "lost");
    members.stop("a", "b", "c");
    if (rebooted) {
      members.losePower();
    }
    for (String name : rest) {
      members.wipe(name);
    }
    members.start("a", "b", "c");
    members.vouchOnceAsked(rest.getFirst());
    if (!rebooted) {
      members.awaitWaiting(rest.getLast(), "which no disk has now");
      members.log(rest.getLast()).trustDisk().join();
    }
    members.save(rest.getFirst(), "after");
    assertThat(members.read(removed)).startsWith("kept", BREAK).endsWith("after");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlyDiskLeftNamesMembersThatAreGone(boolean knowsItsRemoval) throws IOException {
    found("a", "b", "c");
    saveOnAll("kept");
    String old = members.leader();
    List<String> gone = members.others(old);
    if (knowsItsRemoval) {
      members.await(
          "the removal",
          () ->
              members
                  .log(gone.getFirst())
                  .changeMembers(Set.copyOf(gone))
                  .handle((_, failure) -> failure == null)
                  .join());
    }
    members.losePower();
    // Those two have been replaced by d and e, which have lost their disks.
    members.describe(old, "d", "e");
    members.start(old, "d", "e");
    for (String name : List.of(old, "d", "e")) {
      members.awaitWaiting(name, "until it hears from " + String.join(" and ", gone));
    }
    List.of(old, "d", "e").forEach(name -> members.log(name).trustDisk().join());
    members.save("d", "after");
    assertThat(members.read("e")).containsExactly("kept", BREAK, "after");
    assertThat(members.log("e").status().members()).containsExactly(old, "d", "e");
  }

  /** Its log is cut off where it was the only member, and its leader is gone. */
  @Test
  void aFounderThatIsCatchingUpDoesNotElectItself() throws Exception {
    long term = giveAWipedFounderItsFirstEntry();
    Pause.sleep(Duration.ofMillis(500));
    assertThat(members.log("a").status().term()).isEqualTo(term);
    members.start("b", "c");
    assertThat(members.read("a")).containsExactly("kept", "kept too");
  }

  @Test
  void aFounderThatIsStoppedWhileItCatchesUpStartsAgain() throws Exception {
    giveAWipedFounderItsFirstEntry();
    members.stop("a");
    members.start("b", "c");
    members.start("a");
    assertThat(members.read("a")).containsExactly("kept", "kept too");
  }

  /** Gives the term of the leader that sent it. */
  private long giveAWipedFounderItsFirstEntry() throws Exception {
    found("a");
    members.describe("a", "b", "c");
    members.start("b", "c");
    members.log("a").changeMembers(Set.of("a", "b", "c")).join();
    saveOnAll("kept");
    members.stop("a");
    members.save("b", "kept too");
    members.losePower();
    members.wipe("a");
    members.start("a");
    long term = 100;
    var first =
        append("b", "a", term)
            .addEntries(
                EntryMeta.newBuilder()
                    .setTerm(1)
                    .setType(EntryType.ENTRY_TYPE_CONFIGURATION)
                    .addPeers(PeerNames.id("a").toString()))
            .build();
    NodeImpl node = members.part("a", "node", NodeImpl.class);
    var saved = new CompletableFuture<Object>();
    node.handleAppendEntriesRequest(first, CorrectedReplies.closure(saved::complete));
    var _ = saved.get(30, TimeUnit.SECONDS);
    members.await("one member", () -> members.log("a").status().members().equals(List.of("a")));
    return term;
  }

  /**
   * Figure 8 of the Raft paper: a deposed leader's entry can be of a later term than a saved one.
   */
  @Test
  void aDeposedLeadersLateRequestIsRefused() throws Exception {
    found("a", "b", "c");
    saveOnAll("kept");
    long applied = members.log("a").status().term();
    members.stop("c");
    Peers peers = members.part("b", "peers", Peers.class);
    Loop loop = members.part("b", "loop", Loop.class);
    NodeImpl node = members.part("a", "node", NodeImpl.class);
    var reply = new CompletableFuture<Object>();
    // Nothing of the later terms is applied while this task has the turn.
    CompletableFuture.runAsync(
            () -> {
              SyntheticMessages.spendVote(node, applied + 2);
              var late =
                  append("b", "a", applied + 1)
                      .addEntries(
                          EntryMeta.newBuilder()
                              .setTerm(applied + 1)
                              .setType(EntryType.ENTRY_TYPE_NO_OP))
                      .build();
              loop.execute(
                  () -> peers.link("a").call(late, 60_000, (got, _) -> reply.complete(got)));
              reply.join();
            },
            members.log("a").applyThread())
        .join();
    assertThat(((AppendEntriesResponse) reply.join()).getSuccess()).isFalse();
    assertThat(members.read("a")).containsExactly("kept");
  }

  private static AppendEntriesRequest.Builder append(String from, String to, long term) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId("tern")
        .setServerId(PeerNames.id(from).toString())
        .setPeerId(PeerNames.id(to).toString())
        .setTerm(term)
        .setPrevLogTerm(0)
        .setPrevLogIndex(0)
        .setCommittedIndex(0);
  }
}
