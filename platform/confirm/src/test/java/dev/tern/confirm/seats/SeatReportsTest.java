package dev.tern.confirm.seats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.log.UpLog;
import dev.tern.confirm.report.LaggingSwitch.Sight;
import dev.tern.confirm.report.SeatReport;
import dev.tern.node.Shard;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Input controllers that share one log, and hear different chassis replicas. */
class SeatReportsTest {
  private static final long CLUSTER = 7;
  private static final int SWITCH = 3;
  private static final IntSet NONE = IntSet.of();
  private static final IntSet A = IntSet.of(40_001);
  private static final IntSet B = IntSet.of(40_002);
  private static final IntSet C = IntSet.of(40_003);

  private final Map<Integer, IntSet> logged = new HashMap<>();
  private final List<IntSet> recorded = new ArrayList<>();
  private final List<Integer> changed = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final Input leader = new Input(true);
  private final Input follower = new Input(false);
  private int looks;

  @Test
  void theNewestDriverOutranksAnOlderOneAndAnyStandby() {
    var standby = new Link(leader).say(false, A);
    settle();
    var paused = new Link(leader).say(true, B);
    standby.say(false, C);
    settle();
    var successor = new Link(leader).say(true, NONE);
    settle();
    successor.takeBack();
    settle();
    paused.replica.closed();
    settle();
    standby.takeBack();
    settle();
    assertThat(recorded).containsExactly(A, B, NONE, B, C, NONE);
  }

  @Test
  void aDriverThatFallsBehindLosesItsSayThoughItSpokeLast() {
    new Link(leader).say(true, A);
    settle();
    var stale = new Link(leader).say(true, B);
    settle();
    stale.current = false;
    settle();
    stale.say(true, C);
    settle();
    assertThat(recorded).containsExactly(A, B, A);
  }

  /** Both drive the switch for a moment, and one hears it late: a device came, and went again. */
  @Test
  void aDriverThatHearsItsSwitchLateUndoesNoNewerRecord() {
    var lossy = new Link(leader).say(true, NONE);
    var sound = new Link(leader).say(true, A);
    settle();
    sound.say(true, NONE);
    settle();
    assertThat(recorded).containsExactly(A, NONE);

    lossy.say(true, A).hearsSwitch = false;
    settle();
    assertThat(recorded).containsExactly(A, NONE);

    lossy.say(true, NONE).hearsSwitch = true;
    settle();
    assertThat(recorded).containsExactly(A, NONE);
    lossy.say(true, B);
    settle();
    assertThat(recorded).containsExactly(A, NONE, B);
  }

  @Test
  void aSwitchThatIsHeardLateHoldsUpNoOther() {
    var driver = new Link(leader).say(true, A);
    driver.hearsSwitch = false;
    driver.say(SWITCH + 1, new SeatReport(CLUSTER, true, B));
    settle();
    assertThat(recorded).containsExactly(B);
  }

  @Test
  void aWordCountsOnlyIfItIsAboutThisCluster() {
    var link = new Link(leader).say(true, A);
    link.loaded = 0;
    new Link(leader).loaded = CLUSTER + 1;
    logged.put(SWITCH, B);
    settle();
    assertThat(recorded).isEmpty();
    link.loaded = CLUSTER;
    settle();
    assertThat(recorded).containsExactly(A);
  }

  @Test
  void theLeaderRecordsAtOnceAndAFollowerDoesNotRepeatIt() {
    List<Link> driver = List.of(new Link(leader), new Link(follower));
    settle();
    driver.forEach(link -> link.say(true, A));
    run(1);
    assertThat(recorded).containsExactly(A);
    settle();
    assertThat(recorded).containsExactly(A);
  }

  @Test
  void newsWaitsForTheNextTickOnlyInAFlood() {
    var driver = new Link(leader);
    settle();
    for (int seat = 1; seat <= 100; seat++) {
      driver.say(true, IntSet.of(seat)).echo();
    }
    assertThat(recorded).hasSize(8);
    run(2);
    assertThat(recorded).hasSize(9).endsWith(IntSet.of(100));
  }

  @Test
  void aNewLeaderRecordsAtOnceWhatItHeardAsAFollower() {
    var driver = new Link(follower);
    settle();
    driver.say(true, A);
    run(2);
    assertThat(recorded).isEmpty();
    follower.leads = true;
    run(2);
    assertThat(recorded).containsExactly(A);
  }

  @Test
  void aDeafLeaderChangesNothingAndAFollowerStepsIn() {
    var toLeader = new Link(leader).say(true, A);
    var toFollower = new Link(follower).say(true, A);
    settle();
    toLeader.answers = false;
    toFollower.say(true, B);
    settle();
    toLeader.replica.closed();
    settle();
    assertThat(recorded).containsExactly(A, B);
  }

  @Test
  void aLateWordDoesNotUndoANewerRecord() {
    var slow = new Link(leader);
    slow.answers = false;
    var prompt = new Link(follower).say(true, A);
    settle();
    prompt.say(true, B);
    settle();
    slow.say(true, A);
    settle();
    slow.say(true, B).answers = true;
    settle();
    assertThat(recorded).containsExactly(A, B);
  }

  @Test
  void membersThatHearDifferentReplicasEndWithTheDriversWord() {
    new Link(follower).say(true, A);
    var blind = new Link(leader).say(false, A);
    settle();
    blind.takeBack();
    settle();
    assertThat(recorded).containsExactly(A, NONE, A);
  }

  @Test
  void aSwitchThatIsLostWhileItsWordIsOnTheWayToTheLogGoesDown() {
    leader.saving = new CompletableFuture<>();
    var driver = new Link(leader).say(true, A);
    settle();
    driver.takeBack();
    settle();
    leader.saving.complete(true);
    settle();
    assertThat(recorded).containsExactly(A, NONE);
  }

  @Test
  void aReplicaThatHasJustStartedTakesNoPortDownUntilItHasHadTimeToLook() {
    logged.putAll(Map.of(SWITCH, A, SWITCH + 1, B));
    var restarted = new Link(leader);
    run(SeatReports.START_TICKS / 2);
    restarted.say(true, A);
    settle();
    assertThat(recorded).containsExactly(NONE);
    assertThat(logged).containsEntry(SWITCH, A);
  }

  @Test
  void anOlderReleaseThatLosesItsSwitchTakesNoPortDown() {
    var older = new Link(leader, 2).say(true, A);
    var newer = new Link(leader, 3);
    settle();
    older.say(true, NONE);
    run(5);
    newer.say(true, A);
    older.say(false, NONE).say(true, NONE);
    settle();
    assertThat(recorded).containsExactly(A);
  }

  @Test
  void aDriverThatFindsTheTableEmptyTakesThePortsDownAtOnceWithoutAWordOnSeats() {
    new Link(leader).say(false, A);
    settle();
    var restarted = new Link(leader);
    run(1);
    restarted.see(Sight.WRONG);
    run(2);
    assertThat(recorded).containsExactly(A, NONE);
    restarted.see(Sight.CLEAR);
    settle();
    assertThat(recorded).containsExactly(A, NONE, A);
  }

  @Test
  void aSwitchThatBothReplicasLoseIsDownBeforeItCanBeBackEmpty() {
    List<Link> both = List.of(new Link(leader).say(true, A), new Link(leader).say(false, A));
    settle();
    for (Link link : both) {
      assertThat(recorded).containsExactly(A);
      link.takeBack();
      link.see(Sight.LOST);
      run(2);
    }
    assertThat(recorded).containsExactly(A, NONE);
  }

  @Test
  void aLostSwitchGoesDownAlsoIfTheLogIgnoresTheFirstRecordOfThat() {
    var driver = new Link(leader).say(true, A);
    settle();
    leader.ignored = 1;
    driver.takeBack();
    settle();
    assertThat(recorded).containsExactly(A, NONE);
  }

  @Test
  void aCommandThatFailsIsSentAgain() {
    leader.saving = CompletableFuture.failedFuture(new IllegalStateException());
    new Link(leader).say(false, A);
    settle();
    leader.saving = CompletableFuture.completedFuture(true);
    settle();
    assertThat(recorded).containsExactly(A);
  }

  @Test
  void onlyASwitchWithNewsIsLookedAt() {
    var driver = new Link(leader);
    IntStream.range(0, 10_000).forEach(key -> driver.say(key, new SeatReport(CLUSTER, true, A)));
    settle();
    assertThat(logged).hasSize(10_000);
    looks = 0;
    driver.say(true, B);
    settle();
    assertThat(logged).containsEntry(SWITCH, B);
    assertThat(looks).isLessThan(20);
  }

  private void settle() {
    run(2 * SeatReports.START_TICKS);
  }

  private void run(int ticks) {
    for (int i = 0; i < ticks; i++) {
      leader.tick.run();
      follower.tick.run();
      links.forEach(Link::echo);
    }
  }

  private final class Link implements SeatReports.Standing {
    final SeatReports.Replica replica;
    long loaded = CLUSTER;
    boolean answers = true;
    boolean current = true;
    private Sight sight = Sight.CLEAR;
    private boolean asked;

    /** Whether it can look at {@code SWITCH}. */
    boolean hearsSwitch = true;

    private final Set<Integer> toLookAt = new LinkedHashSet<>();

    Link(Input to) {
      this(to, 1);
    }

    Link(Input to, int rulesVersion) {
      replica =
          to.reports
          .new Replica(
              new Shard(0, 1),
              _ -> rulesVersion,
              () -> loaded,
              _ -> sight,
              this,
              () -> asked = true,
              toLookAt::add);
      links.add(this);
    }

    @Override
    public boolean current() {
      return current;
    }

    @Override
    public boolean outranked(int switchKey) {
      return !current;
    }

    Link say(boolean driven, IntSet taken) {
      say(SWITCH, new SeatReport(CLUSTER, driven, taken));
      return this;
    }

    void see(Sight now) {
      sight = now;
      replica.sightChanged(SWITCH);
    }

    void takeBack() {
      say(SWITCH, null);
    }

    void say(int switchKey, SeatReport report) {
      ByteBuf frame = Unpooled.buffer();
      SeatReports.write(frame, switchKey, report);
      replica.read(frame.skipBytes(Integer.BYTES + 1));
    }

    void echo() {
      if (asked && answers) {
        asked = false;
        replica.echoed();
      }
      for (int switchKey : List.copyOf(toLookAt)) {
        if (answers && (hearsSwitch || switchKey != SWITCH) && toLookAt.remove(switchKey)) {
          replica.looked(switchKey);
        }
      }
    }
  }

  private final class Input implements UpLog {
    final SeatReports reports = new SeatReports(Runnable::run);
    final Runnable tick = reports.recordIn(this);
    CompletableFuture<Boolean> saving = CompletableFuture.completedFuture(true);
    boolean leads;
    private int seen;
    int ignored;

    Input(boolean leads) {
      this.leads = leads;
    }

    @Override
    public long cluster() {
      return CLUSTER;
    }

    @Override
    public boolean leads() {
      return leads;
    }

    @Override
    public IntSet seatsOn(int switchKey) {
      looks++;
      return logged.getOrDefault(switchKey, NONE);
    }

    @Override
    public Set<Integer> switches() {
      return logged.keySet();
    }

    @Override
    public boolean changes(IntConsumer switchKeys) {
      while (seen < changed.size()) {
        switchKeys.accept(changed.get(seen++));
      }
      return true;
    }

    @Override
    public CompletableFuture<?> record(Map<Integer, IntSet> seats) {
      if (ignored-- > 0) {
        return saving;
      }
      return saving.thenRun(
          () -> {
            logged.putAll(seats);
            changed.addAll(seats.keySet());
            recorded.addAll(seats.values());
          });
    }
  }
}
