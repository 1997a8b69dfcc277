package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.consensus.jraft.SyntheticMessages;
import dev.tern.consensus.net.PeerNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of one member moves to another machine. */
class SoleMemberTest {
  @TempDir Path root;

  @Test
  void itNamesItsHeirToTheLowerLayersForAWhileBeforeItLeaves() throws IOException {
    try (var members = new Members(root, Map.of(), "a").found()) {
      members.save("a", "before");
      members.describe("a", "b");
      members.start("b");
      Set<String> named = ConcurrentHashMap.newKeySet();
      var log = members.log("a");
      long start = System.nanoTime();
      log.changeMembers(Set.of("b"), () -> log.voters().forEach(each -> named.add(each.name())))
          .join();
      assertThat(Duration.ofNanos(System.nanoTime() - start))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
      assertThat(named).contains("b");
      members.stop("a");
      assertThat(members.read("b")).containsExactly("before");
    }
  }

  /** The leader is the one that is removed, so its log is sure to hold the removal. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskFromBeforeTheOthersWereRemovedCanBeRecovered(boolean emptied) throws IOException {
    try (var members = new Members(root, Map.of(), "a", "b").found()) {
      members.save("a", "before");
      members.stop("a", "b");
      for (String name : List.of("a", "b")) {
        PathUtils.copyDirectory(members.data(name), root.resolve("old-" + name));
      }
      members.start("a", "b");
      members.awaitReady();
      members.save("a", "after");
      String removed = members.leader();
      String sole = members.others(removed).getFirst();
      members.log(removed).changeMembers(Set.of(sole)).join();
      members.awaitWaiting(removed, "is not one of the cluster's members");
      members.losePower();
      members.wipe(sole);
      Files.move(root.resolve("old-" + sole), members.data(sole));

      members.start("a", "b");
      members.awaitWaiting(sole, "older than a removed member's; see trust-disk");
      if (emptied) {
        members.losePower();
        members.wipe(sole);
        members.start("a", "b");
      }
      members.vouchOnceAsked(sole);
      assertThat(members.read(sole)).containsExactly("before", "after", ListMachine.BREAK);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"runs on", "crashes", "loses power"})
  void theHeirIsElectedThoughOnlyTheLeaverHasTheEndOfItsRemoval(String fate) throws IOException {
    try (var members = new Members(root, Map.of("election_timeout_ms", 1000L), "a", "b")) {
      members.slowDown(SlowLine.QUICK);
      members.found().save("a", "before");
      String leaver = members.leader();
      String heir = members.others(leaver).getFirst();
      NodeImpl node = members.part(leaver, "node", NodeImpl.class);
      members.hold(List.of(heir), List.of(leaver));
      node.changePeers(PeerNames.configuration(List.of(heir)), _ -> {});
      members.await("the first entry", () -> members.log(heir).status().members().size() == 1);
      members.hold(List.of(leaver), List.of(heir));
      members.release(heir, leaver);
      members.await("the second", () -> JRaftInternals.formerMembers(node).isEmpty());
      long first = members.log(heir).status().lastIndex();
      members.await("its saving", () -> members.log(leaver).status().lastIndex() > first);
      members.stop(heir);
      switch (fate) {
        case "crashes" -> members.stop(leaver);
        case "loses power" -> members.losePower();
        default ->
            SyntheticMessages.spendVote(
                node, JRaftInternals.term(node) + 1); // As when its lease ends.
      }
      members.heal();

      Stream.of(heir, leaver)
          .filter(it -> !members.running.containsKey(it))
          .forEach(members::start);
      members.save(heir, "after");
      assertThat(members.read(heir)).containsExactly("before", "after");
    }
  }

  /** A start with a cluster file that lists more members cuts the log, and only then is refused. */
  @Test
  void aLogThatWasCutAtDamageGoesOnOnlyOnAnOperatorsWord() throws IOException {
    try (var members = new Members(root, Map.of(), "a").found()) {
      members.save("a", "kept");
      members.save("a", "damaged");
      members.losePower();
      members.damage("a", "damaged");
      members.describe("a", "b", "c");
      assertThatThrownBy(() -> members.start("a")).hasMessageContaining("the only member");
      members.describe("a");
      members.start("a");
      members.awaitWaiting("a", "was damaged; see trust-disk");
      members.stop("a");
      members.start("a");
      members.vouchOnceAsked("a");
      assertThat(members.read("a")).containsExactly("kept", ListMachine.BREAK);
    }
  }
}
