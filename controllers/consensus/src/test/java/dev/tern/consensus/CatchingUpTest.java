package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import dev.tern.consensus.jraft.PreVoteOrder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a member that is behind, and its leader, decide. Time is in milliseconds. */
class CatchingUpTest {
  private static final long MILLI = 1_000_000;

  private final ArrayDeque<CompletableFuture<Void>> barriers = new ArrayDeque<>();
  private long now;
  private final CatchUp catchUp =
      new CatchUp(
          () -> {
            barriers.add(new CompletableFuture<>());
            return barriers.getLast();
          },
          () -> now * MILLI,
          150 * MILLI);

  private boolean levelAfterBarrierOf(long millis) {
    assertThat(catchUp.level()).isFalse();
    now += millis;
    barriers.remove().complete(null);
    return catchUp.level();
  }

  @Test
  void aMemberIsLevelOnlyOnceABarrierPassesQuickly() {
    assertThat(levelAfterBarrierOf(5000)).isFalse();
    assertThat(levelAfterBarrierOf(1000)).isFalse();
    assertThat(levelAfterBarrierOf(100)).isTrue();
    catchUp.fellBehind();
    assertThat(levelAfterBarrierOf(1000)).isFalse();
    barriers.remove().completeExceptionally(new IOException("no leader"));
    assertThat(levelAfterBarrierOf(10)).isTrue();
  }

  @Test
  void theLagIsTheAgeOfTheOldestEntryThatOnlyTheLeaderHasApplied() {
    var lag = new ApplyLag();
    for (long index = 1; index <= 20; index++) {
      lag.announced(index, index * 100 * MILLI);
    }
    lag.tick(0, 2000 * MILLI);
    assertThat(lag.nanos()).isEqualTo(1000 * MILLI);
    lag.tick(15, 2000 * MILLI);
    assertThat(lag.nanos()).isEqualTo(300 * MILLI);
    lag.tick(19, 2500 * MILLI);
    assertThat(lag.nanos()).as("both work on one long entry").isZero();
  }

  @Test
  void aMemberFallsBehindByTrailingTheLeaderOrByAPause() {
    assertThat(levelAfterBarrierOf(10)).isTrue();
    catchUp.announced(8);
    assertThat(levelAfterTickIn(1500, 7)).as("both work on one long entry").isTrue();
    catchUp.announced(20);
    assertThat(levelAfterTickIn(900, 10)).isTrue();
    assertThat(levelAfterTickIn(200, 11)).isFalse();
    assertThat(levelAfterBarrierOf(10)).isTrue();
    assertThat(levelAfterTickIn(25, 20)).isTrue();
    assertThat(levelAfterTickIn(3000, 20)).isFalse();
  }

  @Test
  void anEntryThatANewHistoryLacksIsNotAwaited() {
    catchUp.announced(1000);
    catchUp.announced(8);
    assertThat(levelAfterBarrierOf(10)).isTrue();
    assertThat(levelAfterTickIn(1500, 8)).isTrue();
  }

  private boolean levelAfterTickIn(long millis, long appliedIndex) {
    now += millis;
    catchUp.tick(appliedIndex);
    return catchUp.wasLevel();
  }

  @Test
  void aMemberThatIsAlwaysSlowJoinsInTheEnd() {
    for (int round = 0; !levelAfterBarrierOf(500); round++) {
      assertThat(round).isLessThan(32);
    }
  }

  @Test
  void aMemberThatIsBehindStandsOnlyAfterTheOthersHadTheirChance() {
    var behind = new PreVoteOrder("a", 25 * MILLI, () -> false);
    assertThat(behind.yielding(5, 0)).as("when all have just started").isFalse();
    behind.heardLeader(0);
    assertThat(behind.yielding(5, 300 * MILLI)).isTrue();
    assertThat(behind.yielding(5, 700 * MILLI)).isFalse();
    var level = new PreVoteOrder("a", 25 * MILLI, () -> true);
    level.heardLeader(0);
    assertThat(level.yielding(5, 150 * MILLI)).isFalse();
  }

  @Test
  void theLeaderKeepsItsLogForAFollowerThatIsComingAndNotForADeadOne() {
    var laggards = new SnapshotLaggards(() -> now * MILLI, () -> 100);
    var install = InstallSnapshotRequest.getDefaultInstance();
    laggards.watch(install, (_, _) -> {}).complete(null, new IOException("no link"));
    laggards.watch(entriesAfter(100), (_, _) -> {});
    assertThat(laggards.any()).isFalse();

    var installing = laggards.watch(install, (_, _) -> {});
    now += 60_000;
    assertThat(laggards.any()).isTrue();
    installing.complete(InstallSnapshotResponse.getDefaultInstance(), null);
    assertThat(laggards.any()).isTrue();
    now += 2000;
    assertThat(laggards.any()).isFalse();
    laggards.watch(entriesAfter(99), (_, _) -> {});
    assertThat(laggards.any()).isTrue();
  }

  private static AppendEntriesRequest entriesAfter(long index) {
    return AppendEntriesRequest.newBuilder()
        .setPrevLogIndex(index)
        .addEntries(EntryMeta.getDefaultInstance())
        .buildPartial();
  }
}
