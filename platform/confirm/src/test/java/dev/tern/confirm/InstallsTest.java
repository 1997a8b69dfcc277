package dev.tern.confirm;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.CommitPoint;
import dev.tern.confirm.log.Departures;
import dev.tern.confirm.log.Succession;
import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.Arrival;
import dev.tern.confirm.report.Frames;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.Progress;
import dev.tern.confirm.report.SwitchRules;
import dev.tern.confirm.report.UnconfirmedRange;
import dev.tern.confirm.tier.Divergence;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.Pending;
import dev.tern.confirm.tier.Settled;
import dev.tern.confirm.uplink.InputLinks;
import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import dev.tern.node.Shards;
import dev.tern.node.Wire;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstallsTest {
  private static final long CLUSTER = 5;
  private static final Endpoint INPUT = new Endpoint("input", 1, false);

  private final SimWorld world = new SimWorld(1);
  private final List<Consumer<CommitPoint>> questions = new ArrayList<>();
  private AppliedLog log = new AppliedLog(CLUSTER, 9, List.of());
  private final Installs installs = startAt(INPUT);

  private Installs startAt(Endpoint local) {
    var made = new Installs(world.host(local.host()).newLoop("confirm"), () -> log, questions::add);
    made.start(local);
    return made;
  }

  /** A chassis replica that says what the test tells it to. */
  private final class Replica implements InputLinks.Reporter {
    final SimHost host = world.host("chassis");
    final InputLinks links;
    private final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectOpenHashMap<>();
    private Progress progress = Progress.COLD;

    String reason = "late";
    long forgotAt;
    List<Integer> spoiled = List.of();
    List<Arrival> arrivals = List.of();
    long foreignCluster;
    Optional<SwitchRules> table = Optional.empty();

    Replica(int index, int count) {
      this(index, count, 1);
    }

    Replica(int index, int count, int rulesVersion, String... tier) {

      Loop loop = host.newLoop("shard");
      links = new InputLinks(loop, "chassis", count, rulesVersion);
      links.tierIs(List.of(tier));
      links.add(index, this);
      loop.execute(() -> links.start(List.of(INPUT)));
      world.run(ofMillis(20));
    }

    Replica lags(int key, UnconfirmedRange... lacks) {
      return lists(key, LaggingSwitch.Condition.SOUND, lacks);
    }

    Replica lists(int key, LaggingSwitch.Condition condition, UnconfirmedRange... lacks) {
      lagging.put(
          key,
          new LaggingSwitch(
              key,
              "hv",
              reason,
              List.of(lacks),
              foreignCluster,
              false,
              false,
              spoiled,
              condition,
              LaggingSwitch.Contact.REACHED,
              0,
              0,
              arrivals));
      links.changed(key);
      return this;
    }

    Replica at(long head, Map<Integer, Long> inFlight) {
      return says(new Progress(CLUSTER, head, head, new Int2LongOpenHashMap(inFlight), forgotAt));
    }

    Replica says(Progress next) {
      progress = next;
      links.report(true);
      world.run(ofMillis(20));
      return this;
    }

    @Override
    public Progress progress() {
      return progress;
    }

    @Override
    public Int2ObjectMap<LaggingSwitch> lagging() {
      return lagging;
    }

    @Override
    public void consider(Adoption question) {}

    @Override
    public void rules(int switchKey, Consumer<Optional<SwitchRules>> answer) {
      answer.accept(table);
    }
  }

  private Pending pending(long group, int tenant) {
    var answer = new CompletableFuture<Pending>();
    installs.await(new AwaitedChange(group, tenant), 0, answer::complete);
    world.runUntil(answer::isDone, ofSeconds(1));
    return answer.resultNow();
  }

  private InstallStatus status() {
    var answer = new CompletableFuture<InstallStatus>();
    installs.status(answer::complete);
    world.runUntil(answer::isDone, ofSeconds(1));
    return answer.resultNow();
  }

  private Settled settled() {
    var answer = new CompletableFuture<Settled>();
    installs.settled(answer::complete);
    world.runUntil(answer::isDone, ofSeconds(1));
    return answer.resultNow();
  }

  private CompletableFuture<Optional<SwitchRules>> askRules(long group) {
    var answer = new CompletableFuture<Optional<SwitchRules>>();
    installs.rules(3, group, answer::complete);
    world.run(ofMillis(300));
    return answer;
  }

  @Test
  void progressIsReportedAtOnceOnlyIfSomebodyWaitsForIt() {
    Replica replica = new Replica(0, 1).at(9, Map.of());
    int reports = 0;
    for (long group = 10; group < 110; group++) {
      replica.progress = new Progress(CLUSTER, group, group, new Int2LongOpenHashMap(), 0);
      reports += replica.links.report(false) ? 1 : 0;
      world.run(ofMillis(1));
    }
    assertThat(reports).isLessThanOrEqualTo(5);
    world.run(ofMillis(22));
    assertThat(settled().group()).isEqualTo(109);

    for (long group = 110; group < 150; group++) {
      var answer = new CompletableFuture<Pending>();
      installs.await(new AwaitedChange(group, 7), 1_000_000_000, answer::complete);
      replica.progress = new Progress(CLUSTER, group, group, new Int2LongOpenHashMap(), 0);
      replica.links.report(false);
      assertThat(world.runUntil(answer::isDone, ofMillis(3))).isTrue();
    }
  }

  @Test
  void rulesFromBeforeTheGroupAreNoAnswer() {
    Replica replica = new Replica(0, 1).at(9, Map.of(7, 8L));
    var answer = askRules(9);
    replica.table = Optional.of(new SwitchRules(7, List.of("stale")));
    world.run(ofMillis(300));
    assertThat(answer).isNotDone();
    replica.table = Optional.of(new SwitchRules(9, List.of("fresh")));
    world.run(ofMillis(300));
    assertThat(answer).isCompletedWithValue(replica.table);
  }

  @Test
  void rulesComeFromTheNewestReleaseEvenIfItIsBehind() {
    new Replica(0, 1, 1).at(10, Map.of()).table = Optional.of(new SwitchRules(10, List.of("old")));
    Replica newer = new Replica(0, 1, 2).at(8, Map.of());
    var answer = askRules(9);
    assertThat(answer).isNotDone();
    newer.table = Optional.of(new SwitchRules(9, List.of("new")));
    newer.at(9, Map.of());
    assertThat(answer).isCompletedWithValue(newer.table);
  }

  @Test
  void everyShardMustSpeak() {
    assertThat(pending(1, 7).undecided(3)).isTrue();
    new Replica(0, 2).at(9, Map.of());
    assertThat(pending(1, 7).undecided().indexes().stream()).containsExactly(1);
    new Replica(1, 2).at(8, Map.of());
    assertThat(pending(8, 7).installed()).isTrue();
    assertThat(pending(9, 7).installed()).isFalse();
    assertThat(installs.installedThrough()).isEqualTo(8);
  }

  @Test
  void oneTenantsUpdatesInFlightHoldUpOnlyItsOwnLaterChanges() {
    new Replica(0, 1).at(9, Map.of(7, 5L));
    assertThat(pending(4, 7).installed()).isTrue();
    assertThat(pending(6, 7).installed()).isFalse();
    assertThat(pending(9, 8).installed()).isTrue();
  }

  @Test
  void aWarmReplicaOverrulesAColdOnesDoubt() {
    new Replica(0, 1)
        .lags(3, new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, 9))
        .at(9, Map.of());
    assertThat(pending(6, 7).switches()).extracting(LaggingSwitch::key).containsExactly(3);
    new Replica(0, 1).lags(3, new UnconfirmedRange(8, 5, UnconfirmedRange.OPEN)).at(9, Map.of());
    assertThat(pending(6, 7).installed()).isTrue();
    assertThat(pending(6, 8).installed()).isFalse();
  }

  @Test
  void aSwitchInTroubleIsNotSettledWhileItsUpdateStillCountsAsInFlight() {
    new Replica(0, 1).lags(3).at(9, Map.of(7, 9L));
    new Replica(0, 1).lags(3, new UnconfirmedRange(7, 9, UnconfirmedRange.OPEN)).at(9, Map.of());
    assertThat(settled()).isEqualTo(new Settled(9, List.of(3), Map.of(3, 8L), Shards.NONE));
  }

  @Test
  void aShardThatStaysAwayDoesNotKeepTheOthersFromSettling() {
    new Replica(0, 2).at(9, Map.of()).at(12, Map.of());
    Replica stuck = new Replica(1, 2).at(7, Map.of());
    world.run(ofSeconds(2));
    assertThat(settled()).isEqualTo(new Settled(7, List.of()));
    world.run(ofSeconds(2));
    var second = new Shards(2, BitSet.valueOf(new long[] {0b10}));
    assertThat(settled())
        .as("no further than it has applied")
        .isEqualTo(new Settled(9, List.of(), second));
    log = new AppliedLog(CLUSTER, 14, List.of());
    world.run(ofMillis(20));
    assertThat(settled()).isEqualTo(new Settled(12, List.of(), second));
    stuck.at(8, Map.of());
    assertThat(settled()).isEqualTo(new Settled(8, List.of()));
  }

  @Test
  void aWaitIsToldWhenOnlyAShardThatIsAwayHoldsItUp() {
    Replica present = new Replica(0, 2).at(9, Map.of(7, 9L));
    List<Pending> told = new ArrayList<>();
    installs.await(
        new AwaitedChange(9, 7), ofSeconds(60).toNanos(), () -> false, _ -> {}, told::add);
    world.run(ofSeconds(2));
    present.at(9, Map.of());
    world.run(ofMillis(500));
    assertThat(told).isEmpty();
    world.run(ofSeconds(2));
    assertThat(told).singleElement().matches(left -> left.undecided(1) && !left.undecided(2));
  }

  /** As after a region's loss of power. Every open wait is looked at several times a second. */
  @Test
  void whileAShardIsAwayAWaitLooksNoFurtherThanTheFirstSwitchThatHoldsItUp() {
    var present = new Replica(0, 2);
    for (int key = 2; key <= 2000; key += 2) {
      present.lags(
          key,
          new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, 9),
          new UnconfirmedRange(7, 9, UnconfirmedRange.OPEN));
    }
    present.at(9, Map.of());
    world.run(ofSeconds(4));
    long withNoWait = bytesAllocatedInASecond();
    for (int i = 0; i < 100; i++) {
      installs.await(
          new AwaitedChange(9, 7), ofSeconds(60).toNanos(), () -> false, _ -> {}, _ -> {});
    }
    assertThat((bytesAllocatedInASecond() - withNoWait) / 100).isLessThan(50_000);
  }

  private long bytesAllocatedInASecond() {
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    world.run(ofSeconds(1));
    return thread.getCurrentThreadAllocatedBytes() - before;
  }

  @Test
  void andAgainWhenOneOfThoseComesBack() {
    Replica stalled = new Replica(0, 2).at(8, Map.of());
    List<Pending> told = new ArrayList<>();
    installs.await(
        new AwaitedChange(9, 7), ofSeconds(60).toNanos(), () -> false, _ -> {}, told::add);
    world.run(ofSeconds(5));
    stalled.at(9, Map.of());
    world.run(ofSeconds(1));
    assertThat(told).extracting(left -> left.undecided(2)).containsExactly(true, false);
  }

  @Test
  void aSwitchThatANewerReleaseHasTakenIsOrphanedOnceThatIsGone() {
    Replica older = new Replica(0, 1, 4);
    older.reason = LaggingSwitch.NEWER_RULES;
    Replica newer = new Replica(0, 1, 5).at(9, Map.of());
    older.lags(3, new UnconfirmedRange(7, 9, UnconfirmedRange.OPEN)).at(9, Map.of());
    assertThat(status().anyOrphaned()).isFalse();
    world.run(ofMillis(1500));
    older.at(9, Map.of());
    assertThat(status().anyOrphaned()).isTrue();
    newer.at(9, Map.of());
    assertThat(status().anyOrphaned()).isFalse();
  }

  @Test
  void withNoReplicaEveryShardIsAway() {
    assertThat(settled()).isEqualTo(new Settled(0, List.of()));
    world.run(ofSeconds(4));
    assertThat(settled().group()).isEqualTo(9);
    assertThat(settled().away().isAll()).isTrue();
  }

  @Test
  void aDatapathThatWasRegisteredAgainIsNotSettledWhileItsHeirsShardTrails() {
    log = new AppliedLog(CLUSTER, 9, List.of(new Succession(3, 8, List.of(2), List.of(7))));
    new Replica(0, 2).at(9, Map.of());
    Replica heirs = new Replica(1, 2).at(7, Map.of());
    assertThat(settled()).isEqualTo(new Settled(7, List.of(3)));
    heirs.at(9, Map.of());
    assertThat(settled()).isEqualTo(new Settled(9, List.of()));
  }

  @Test
  void aDatapathThatWasRegisteredAgainHoldsUpItsFormerTenantsUntilItsHeirConfirms() {
    log = new AppliedLog(CLUSTER, 9, List.of(new Succession(3, 8, List.of(2), List.of(7))));
    new Replica(0, 2).at(9, Map.of());
    new Replica(1, 2).lags(3, new UnconfirmedRange(0, 8, 8)).at(9, Map.of());
    assertThat(pending(5, 7).switches()).extracting(LaggingSwitch::key).containsExactly(3);
    assertThat(pending(5, 6).installed()).isTrue();
    assertThat(pending(9, 7).installed()).isTrue();
    assertThat(installs.installedThrough()).isZero();

    new Replica(1, 2).at(9, Map.of());
    assertThat(pending(5, 7).installed()).isTrue();
    assertThat(installs.installedThrough()).isEqualTo(9);
  }

  @Test
  void theStatusDoesNotPassGroupsThatAnHeirMayLack() {
    log = new AppliedLog(CLUSTER, 9, List.of(new Succession(3, 8, List.of(2), List.of(7))));
    new Replica(0, 1).lags(3, new UnconfirmedRange(0, 8, 8)).at(9, Map.of());
    assertThat(pending(5, 7).installed()).isFalse();
    assertThat(status().installed()).isLessThan(5);
    new Replica(0, 1).at(9, Map.of());
    assertThat(status().installed()).isEqualTo(9);
  }

  @Test
  void aChangeFromBeforeASnapshotMayBeARevocation() {
    installs.historyBeganAt(() -> 8);
    installs.skippedTo(9, 9);
    new Replica(0, 1)
        .lags(3, new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, 8))
        .at(9, Map.of());
    assertThat(pending(9, 7).switches()).extracting(LaggingSwitch::key).containsExactly(3);
  }

  @Test
  void aChangeFromBeforeTheRecentGroupsMayBeARepeat() {
    installs.skippedTo(9, 9);
    new Replica(0, 1).lags(3, new UnconfirmedRange(7, 5, 5)).at(9, Map.of());
    assertThat(pending(8, 7).installed()).isFalse();
    assertThat(pending(9, 7).installed()).isTrue();
  }

  @Test
  void unlessItsAnswerSaysThatItChangedSomething() {
    installs.skippedTo(9, 9);
    new Replica(0, 1).lags(3, new UnconfirmedRange(7, 5, 5)).at(9, Map.of());
    List<Boolean> installed = new ArrayList<>();
    installs.ask(new AwaitedChange(8, new int[] {7}, new int[0], 8, true, false), installed::add);
    world.run(ofMillis(10));
    assertThat(installed).containsExactly(true);
  }

  @Test
  void anHeirThatIsGoneHoldsUpNothing() {
    log = new AppliedLog(CLUSTER, 9, List.of(new Succession(3, 8, List.of(2), List.of(7))));
    new Replica(0, 1)
        .lists(3, LaggingSwitch.Condition.GONE, new UnconfirmedRange(0, 8, 8))
        .at(9, Map.of());
    assertThat(pending(5, 7).installed()).isTrue();
  }

  @Test
  void mergedLacksHoldUpOnlyTheTenantsThatHaveLeftTheSwitch() {
    new Replica(0, 1)
        .lags(3, new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 2, 8))
        .at(9, Map.of());
    installs.departed(new Departures(9, Map.of(3, Set.of(7))));
    assertThat(pending(5, 7).installed()).isFalse();
    assertThat(pending(5, 6).installed()).isTrue();
  }

  @Test
  void aWriteThatChangesNothingWaitsForTheSwitchesThatItsTenantIsStillLeaving() {
    new Replica(0, 1).lags(3, new UnconfirmedRange(7, 5, 5)).at(9, Map.of());
    installs.unchanged(8, List.of(7));
    installs.unchanged(9, List.of(6));
    assertThat(pending(8, 7).switches()).extracting(LaggingSwitch::key).containsExactly(3);
    assertThat(pending(9, 7).installed()).isTrue();
    assertThat(pending(9, 6).installed()).isTrue();
  }

  @Test
  void aMemberThatHasNoMajorityToNameMakesNoOtherForgotten() {
    var added = new Endpoint("added", 1, false);
    installs.announce(List.of(INPUT, added));
    var replica = new Replica(0, 1).at(9, Map.of());
    installs.announce(List.of());
    replica.at(9, Map.of());
    var back = startAt(added);
    world.run(ofMillis(2500));
    assertThat(back.installedThrough()).isEqualTo(9);
  }

  @Test
  void aWriteThatChangesNothingWaitsForTheHeirOfSuchASwitch() {
    log = new AppliedLog(CLUSTER, 9, List.of(new Succession(3, 8, List.of(2), List.of(7))));
    new Replica(0, 1).lags(3, new UnconfirmedRange(0, 8, 8)).at(9, Map.of());
    installs.unchanged(9, List.of(7));
    assertThat(pending(9, 7).switches()).extracting(LaggingSwitch::key).containsExactly(3);
  }

  @Test
  void aSwitchThatHasConfirmedNothingOfANewHistoryMayHoldAnyTenant() {
    installs.historyBeganAt(() -> 8);
    installs.revoking(9, List.of(7));
    Replica cold =
        new Replica(0, 1)
            .lags(3, new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, 8))
            .at(9, Map.of());
    assertThat(pending(9, 7).switches()).extracting(LaggingSwitch::key).containsExactly(3);
    assertThat(pending(9, 5).installed()).as("a change that cuts nothing off").isTrue();
    cold.lags(3, new UnconfirmedRange(6, 9, UnconfirmedRange.OPEN)).at(9, Map.of());
    assertThat(pending(9, 7).installed()).isTrue();
    cold.lags(3, new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, 8)).at(9, Map.of());
    assertThat(pending(9, 7).installed()).isTrue();
  }

  /** Switch 4 is registered in group 9, after the history began, so it lacks nothing earlier. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soMayOneThatIsRegisteredAgain(boolean read) {
    installs.historyBeganAt(() -> 8);
    installs.revoking(9, List.of(7));
    var replica = new Replica(0, 1);
    if (read) {
      replica.at(8, Map.of());
      replica.foreignCluster = CLUSTER + 1;
    } else {
      replica.lags(3, new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, 8));
    }
    replica
        .lists(
            4, LaggingSwitch.Condition.DOUBTFUL, new UnconfirmedRange(0, 9, UnconfirmedRange.OPEN))
        .at(9, Map.of());
    replica.foreignCluster = 0;
    replica.lags(3).at(9, Map.of());
    assertThat(pending(9, 7).switches()).extracting(LaggingSwitch::key).containsExactly(4);
    assertThat(pending(9, 5).installed()).as("a change that cuts nothing off").isTrue();
    replica.lags(4).at(9, Map.of());
    assertThat(pending(9, 7).installed()).isTrue();
  }

  /** Every switch confirmed the new history before this member began, with an empty disk. */
  @Test
  void aDeadSwitchThatWasEditedLongAfterARestoreHoldsUpNoOtherTenant() {
    installs.historyBeganAt(() -> 2);
    installs.revoking(9, List.of(7));
    new Replica(0, 1)
        .lists(
            4, LaggingSwitch.Condition.DOUBTFUL, new UnconfirmedRange(0, 8, UnconfirmedRange.OPEN))
        .at(9, Map.of());
    assertThat(pending(9, 5).installed()).as("a change that cuts nothing off").isTrue();
    assertThat(pending(9, 7).switches()).as("for all that this member knows").hasSize(1);
    log.installed().add(2, List.of(), 0);
    world.run(ofMillis(50));
    assertThat(pending(9, 7).installed()).isTrue();
  }

  @Test
  void aWrongTableWhoseAccuserIsGoneHoldsUpNoLaterChangeOfATenantThatHasLeft() {
    var accuser = new Replica(0, 1);
    accuser.spoiled = List.of(7, 8);
    accuser.lists(4, LaggingSwitch.Condition.DOUBTFUL).at(9, Map.of());
    accuser.host.kill();
    log = new AppliedLog(CLUSTER, 11, List.of());
    new Replica(0, 1)
        .lists(
            4,
            LaggingSwitch.Condition.DOUBTFUL,
            new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, 9),
            new UnconfirmedRange(7, 9, 10),
            new UnconfirmedRange(8, 9, UnconfirmedRange.OPEN))
        .at(11, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isFalse();
    assertThat(pending(5, 8).installed()).isFalse();
    assertThat(pending(10, 7).installed()).isFalse();
    assertThat(pending(11, 8).installed()).isFalse();
    assertThat(pending(11, 7).installed()).isTrue();

    log = new AppliedLog(CLUSTER, 12, List.of());
    new Replica(0, 1)
        .lists(
            4,
            LaggingSwitch.Condition.DOUBTFUL,
            new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, 12))
        .at(12, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(11, 7).installed()).as("after a replica has loaded again").isTrue();
  }

  @Test
  void aChangeStaysInstalledWhenItsTenantReturnsToAWrongTable() {
    var accuser = new Replica(0, 1);
    accuser.spoiled = List.of(7);
    accuser.lists(4, LaggingSwitch.Condition.DOUBTFUL).at(9, Map.of());
    accuser.host.kill();
    var beforeLoading = new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, 9);
    var firstStay = new UnconfirmedRange(7, 9, 10);
    var secondStay = new UnconfirmedRange(7, 12, UnconfirmedRange.OPEN);

    log = new AppliedLog(CLUSTER, 11, List.of());
    var later = new Replica(0, 1);
    later.lists(4, LaggingSwitch.Condition.DOUBTFUL, beforeLoading, firstStay).at(11, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(11, 7).installed()).isTrue();

    log = new AppliedLog(CLUSTER, 12, List.of());
    later
        .lists(4, LaggingSwitch.Condition.DOUBTFUL, beforeLoading, firstStay, secondStay)
        .at(12, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(12, 7).installed()).isFalse();
    assertThat(pending(11, 7).installed()).isTrue();

    log = new AppliedLog(CLUSTER, 13, List.of());
    later.host.kill();
    new Replica(0, 1)
        .lists(
            4,
            LaggingSwitch.Condition.DOUBTFUL,
            new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, 13),
            new UnconfirmedRange(7, 13, UnconfirmedRange.OPEN))
        .at(13, Map.of());
    world.run(ofSeconds(2));
    assertThat(pending(5, 7).installed()).isFalse();
    assertThat(pending(12, 7).installed()).isFalse();
    assertThat(pending(11, 7).installed()).as("after a replica has loaded again").isTrue();
  }

  @Test
  void aChangeThatATableHasLostIsNotInstalledByItsTenantsLeaving() {
    var accuser = new Replica(0, 1);
    accuser.spoiled = List.of(7, 8);
    accuser.lists(4, LaggingSwitch.Condition.DOUBTFUL).at(9, Map.of());
    world.run(ofMillis(200));
    accuser.spoiled = List.of(8);
    log = new AppliedLog(CLUSTER, 11, List.of());
    accuser
        .lists(
            4,
            LaggingSwitch.Condition.DOUBTFUL,
            new UnconfirmedRange(7, 10, 10),
            new UnconfirmedRange(6, 10, 11))
        .at(11, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isFalse();
    assertThat(pending(5, 6).installed()).as("of one that only came and went").isTrue();
    assertThat(pending(11, 7).installed()).isTrue();
  }

  /** A replica that starts after the leaving knows neither the tenant nor that it was there. */
  @Test
  void norByARestartOfTheReplicasAfterThat() {
    var accuser = new Replica(0, 1);
    accuser.spoiled = List.of(7, 8);
    accuser.lists(4, LaggingSwitch.Condition.DOUBTFUL).at(9, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isFalse();
    accuser.spoiled = List.of(8);
    log = new AppliedLog(CLUSTER, 11, List.of());
    accuser
        .lists(
            4,
            LaggingSwitch.Condition.DOUBTFUL,
            new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 10, 11))
        .at(11, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isFalse();
    assertThat(pending(5, 6).installed()).as("of one that was never there").isTrue();

    log = new AppliedLog(CLUSTER, 12, List.of());
    accuser
        .lists(
            4,
            LaggingSwitch.Condition.DOUBTFUL,
            new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 10, 11))
        .at(12, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isFalse();
    assertThat(pending(12, 7).installed()).as("from after the leaving").isTrue();

    accuser.lists(4, LaggingSwitch.Condition.DOUBTFUL).at(12, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).as("once the leaving is confirmed").isTrue();
  }

  @Test
  void norAreAnotherTenantsOlderChangesUninstalledByItsComing() {
    var accuser = new Replica(0, 1);
    accuser.spoiled = List.of(8);
    accuser.lists(4, LaggingSwitch.Condition.DOUBTFUL).at(9, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isTrue();
    accuser.spoiled = List.of(7, 8);
    accuser.arrivals = List.of(new Arrival(7, 10));
    log = new AppliedLog(CLUSTER, 10, List.of());
    accuser
        .lists(
            4, LaggingSwitch.Condition.DOUBTFUL, new UnconfirmedRange(7, 10, UnconfirmedRange.OPEN))
        .at(10, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isTrue();
    assertThat(pending(10, 7).installed()).isFalse();
    assertThat(pending(5, 8).installed()).isFalse();

    accuser.arrivals = List.of();
    accuser.lists(4, LaggingSwitch.Condition.DOUBTFUL).at(10, Map.of());
    assertThat(pending(5, 7).installed()).as("after an unheard repair and second loss").isFalse();
  }

  @Test
  void aMemberThatStartsAfterAVisitTellsItFromALoss() {
    var accuser = new Replica(0, 1);
    accuser.spoiled = List.of(6, 8);
    accuser.arrivals = List.of(new Arrival(7, 10), new Arrival(6, 11));
    log = new AppliedLog(CLUSTER, 12, List.of());
    accuser
        .lists(
            4,
            LaggingSwitch.Condition.DOUBTFUL,
            new UnconfirmedRange(7, 10, 11),
            new UnconfirmedRange(6, 9, 9),
            new UnconfirmedRange(6, 11, UnconfirmedRange.OPEN))
        .at(12, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isTrue();
    assertThat(pending(10, 7).installed()).isFalse();
    assertThat(pending(5, 6).installed()).as("of one whose leaving is unconfirmed").isFalse();
  }

  @Test
  void aLeavingThatIsKnownOnlyAsSomeTenantsMakesNoNewcomer() {
    var accuser = new Replica(0, 1);
    accuser.spoiled = List.of(7);
    accuser.arrivals = List.of(new Arrival(7, 11));
    log = new AppliedLog(CLUSTER, 12, List.of());
    accuser
        .lists(
            4,
            LaggingSwitch.Condition.DOUBTFUL,
            new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 9, 9),
            new UnconfirmedRange(7, 11, UnconfirmedRange.OPEN))
        .at(12, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isFalse();
  }

  @Test
  void norAtAMemberThatHearsOfTheLossOnlyAfterTheLeaving() {
    var accuser = new Replica(0, 1);
    accuser.spoiled = List.of(8);
    log = new AppliedLog(CLUSTER, 11, List.of());
    accuser
        .lists(4, LaggingSwitch.Condition.DOUBTFUL, new UnconfirmedRange(7, 10, 10))
        .at(11, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isFalse();
    assertThat(pending(11, 7).installed()).isTrue();
  }

  @Test
  void alsoWhileItsAccuserLives() {
    var accuser = new Replica(0, 1);
    accuser.spoiled = List.of(7);
    log = new AppliedLog(CLUSTER, 12, List.of());
    accuser
        .lists(
            4,
            LaggingSwitch.Condition.DOUBTFUL,
            new UnconfirmedRange(7, 9, 10),
            new UnconfirmedRange(7, 12, UnconfirmedRange.OPEN))
        .at(12, Map.of());
    world.run(ofMillis(200));
    assertThat(pending(5, 7).installed()).isFalse();
    assertThat(pending(10, 7).installed()).isFalse();
    assertThat(pending(12, 7).installed()).isFalse();
    assertThat(pending(11, 7).installed()).isTrue();
  }

  @Test
  void aReportThatHasDroppedASwitchWaitsForTheLogToSayWhy() {
    var replica = new Replica(0, 1);
    replica.forgotAt = 10;
    replica.at(10, Map.of());
    assertThat(pending(5, 7).installed()).isFalse();
    log = new AppliedLog(CLUSTER, 10, List.of());
    assertThat(pending(5, 7).installed()).isTrue();
  }

  @Test
  void shardsOfDifferentTiersDoNotAddUp() {
    new Replica(0, 2).at(9, Map.of());
    new Replica(1, 3).at(9, Map.of());
    new Replica(2, 3).at(9, Map.of());
    assertThat(pending(9, 7).installed()).isFalse();
    new Replica(0, 3).at(9, Map.of());
    assertThat(pending(9, 7).installed()).isTrue();
  }

  @Test
  void reportsAboutAnotherClusterCountForNothing() {
    new Replica(0, 1).says(new Progress(CLUSTER + 1, 9, 9, new Int2LongOpenHashMap(), 0));
    assertThat(pending(1, 7).installed()).isFalse();
    assertThat(installs.installedThrough()).isZero();
  }

  private static Progress ofChain(long head, long chain, long held) {
    return new Progress(
        CLUSTER, head, head, new Int2LongOpenHashMap(), 0, chain, held, head, false);
  }

  private List<Divergence> divergencesAt(long commitPoint) {
    List<Divergence> told = new ArrayList<>();
    installs.onDivergence(told::add);
    questions.clear();
    world.run(ofMillis(100));
    questions.forEach(question -> question.accept(new CommitPoint(CLUSTER, commitPoint)));
    world.run(ofMillis(1));
    return List.copyOf(told);
  }

  @Test
  void aReplicaOfALostHistoryConfirmsNothingEvenOnceTheLogHasItsNumbers() {
    Replica replica = new Replica(0, 1).says(ofChain(24, 111, 0));
    assertThat(pending(9, 7).installed()).isFalse();
    assertThat(divergencesAt(9))
        .containsExactly(new Divergence(24, 9, "chassis", "chassis has computed group 24"));
    assertThat(installs.highestHeard()).isEqualTo(24);

    installs.applied(24, 222);
    log = new AppliedLog(CLUSTER, 24, List.of());
    assertThat(pending(24, 7).installed()).isFalse();
    assertThat(installs.installedThrough()).isZero();
    assertThat(divergencesAt(24)).extracting(Divergence::group).containsExactly(24L);

    replica.says(ofChain(24, 222, 0));
    assertThat(pending(24, 7).installed()).isTrue();
    assertThat(divergencesAt(24)).isEmpty();
  }

  @Test
  void aReplicaOfALostHistoryIsNoEvidenceAgainstTheNewOne() {
    installs.applied(9, 222);
    new Replica(0, 1).says(ofChain(9, 111, 0));
    assertThat(divergencesAt(9)).hasSize(1);
    installs.historyBeganAt(() -> 1000);
    log = new AppliedLog(CLUSTER, 1000, List.of());
    assertThat(divergencesAt(1000)).isEmpty();
  }

  @Test
  void aReplicaThatIsOnlyAheadOfThisMemberIsNoEvidence() {
    new Replica(0, 1).lags(3).says(ofChain(24, 111, 25));
    assertThat(status().lagging()).extracting(LaggingSwitch::key).containsExactly(3);
    assertThat(divergencesAt(25)).isEmpty();
    installs.applied(24, 111);
    log = new AppliedLog(CLUSTER, 24, List.of());
    assertThat(pending(24, 7).installed()).isTrue();
    assertThat(divergencesAt(25)).isEmpty();
  }

  @Test
  void aSwitchThatOneTierCannotReachIsListedThoughTheOtherHasAsManyShards() {
    new Replica(0, 1, 1, "old").at(9, Map.of());
    new Replica(0, 1, 1, "new").lags(3).at(9, Map.of());
    assertThat(status().lagging()).extracting(LaggingSwitch::key).containsExactly(3);
    new Replica(0, 1, 1, "new").at(9, Map.of());
    assertThat(status().lagging()).isEmpty();
  }

  @Test
  void theFrontierOutlivesItsReporter() {
    new Replica(0, 1).at(9, Map.of()).host.kill();
    world.run(ofMillis(50));
    assertThat(pending(9, 7).installed()).isTrue();
  }

  @Test
  void anAnswerToAnEarlierQuestionIsNoCommitPointForALaterOne() {
    InputLinks links = new Replica(0, 1).links;
    long earlier = links.askCommitPoint();
    world.run(ofMillis(20));
    long later = links.askCommitPoint();
    questions.getFirst().accept(new CommitPoint(CLUSTER, 10));
    questions.getFirst().accept(new CommitPoint(CLUSTER, 10));
    world.run(ofMillis(20));
    assertThat(links.commitPoint(earlier)).isEqualTo(new CommitPoint(CLUSTER, 10));
    assertThat(links.commitPoint(later)).isNull();
    questions.getLast().accept(new CommitPoint(CLUSTER, 12));
    world.run(ofMillis(20));
    assertThat(links.commitPoint(later)).isEqualTo(new CommitPoint(CLUSTER, 12));
  }

  @Test
  void aChassisControllerOfRelease060IsRefusedWithTheCause() {
    world
        .host("old")
        .newLoop("reports")
        .connect(
            INPUT,
            Framing.TERN,
            new LinkHandler() {
              @Override
              public void opened(Link link) {
                byte[] hello = {
                  Frames.FORMAT, 0, 1, 3, 'o', 'l', 'd', Frames.STAMP, 6, 0, 0, 0, 0, 0
                };
                Wire.send(link, Frames.HELLO, out -> out.writeBytes(hello));
              }

              @Override
              public void frame(ByteBuf frame) {}

              @Override
              public void closed(String reason) {}
            });
    assertThatThrownBy(() -> world.run(ofMillis(200)))
        .hasStackTraceContaining("old is of a release before 0.7.0");
  }

  @Test
  void garbageClosesItsOwnLinkAndNothingElse() {
    world.allowBadFrames();
    Replica replica = new Replica(0, 1).at(9, Map.of());
    Loop loop = world.host("stranger").newLoop("noise");
    int[] closed = {0};
    for (int i = 0; i < 500; i++) {
      byte[] noise = new byte[world.random().nextInt(40)];
      world.random().nextBytes(noise);
      int type = 2 + i % 8;
      loop.connect(
          INPUT,
          Framing.TERN,
          new LinkHandler() {
            @Override
            public void opened(Link link) {
              Wire.send(link, Frames.HELLO, out -> out.writeBytes(new byte[] {1, 0, 2, 0}));
              Wire.send(link, type, out -> out.writeBytes(noise));
            }

            @Override
            public void frame(ByteBuf frame) {}

            @Override
            public void closed(String reason) {
              closed[0]++;
            }
          });
    }
    world.run(ofMillis(200));
    assertThat(closed[0]).isGreaterThan(300);
    replica.at(10, Map.of());
    assertThat(pending(10, 7).installed()).isTrue();
    assertThat(pending(11, 7).installed()).isFalse();
  }
}
