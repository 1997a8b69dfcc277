package dev.tern.node.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.ClusterFile;
import dev.tern.node.Identity;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.Tuning;
import dev.tern.node.Wire;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapDesk;
import dev.tern.node.map.MapLinks;
import dev.tern.node.map.ShardMap;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessLinksTest {
  private static final ClusterFile CLUSTER =
      new ClusterFile(
          ClusterFile.FORMAT,
          "",
          null,
          false,
          layer("a"),
          layer("logical"),
          layer("chassis"),
          Tuning.DEFAULTS);
  private static final Duration SOON = Duration.ofMillis(20);

  private final SimWorld world = new SimWorld(1);
  private final SimHost logical = world.host("logical");
  private final SimHost chassis = world.host("chassis");
  private final Set<String> leaders = new HashSet<>();
  private final Input giver = new Input("a");
  private final Input asker = new Input("b");

  private static List<Member> layer(String name) {
    return List.of(new Member(name, name, 100));
  }

  private static Receipt receipt(String giver, long term, long index) {
    return Receipt.of(1, giver, false, term, index, 7, index).withOpening(-term);
  }

  private final class Input {
    final AtomicReference<Receipt> newest = new AtomicReference<>();
    final Set<Receipt> shown = new HashSet<>();
    final List<CompletableFuture<Boolean>> waits = new ArrayList<>();
    final SimHost host;
    boolean judges = true;
    int answers;
    final WitnessLinks links;
    final SharedConsultations shared;

    Input(String name) {
      host = world.host(name);
      var witnesses =
          Stream.of("logical", "chassis")
              .map(each -> CLUSTER.endpoint(CLUSTER.member(each), Service.RECEIPTS))
              .toList();
      Loop loop = host.newLoop("receipts");
      links =
          new WitnessLinks(
              loop,
              () -> witnesses,
              newest::get,
              (said, judged) -> {
                answers++;
                shown.addAll(said.receipts());
                if (judges) {
                  judged.run();
                }
              });
      shared = new SharedConsultations(loop, links, joined -> joined.complete(null));
    }

    /** Has two answers join each millisecond, and notes whether a witness had its receipt. */
    void acknowledge(int changes) {
      for (int index = 1; index <= changes; index++) {
        long saved = index;
        newest.set(receipt("a", 1, index));
        waits.add(
            shared
                .join(false)
                .thenApply(_ -> shown.stream().anyMatch(kept -> kept.index() >= saved)));
        world.run(Duration.ofMillis(index % 2 == 0 ? 1 : 0));
      }
    }

    Duration timeToJoin(boolean urgent) {
      long began = world.nanoTime();
      assertThat(world.runUntil(shared.join(urgent)::isDone, SOON)).isTrue();
      return Duration.ofNanos(world.nanoTime() - began);
    }

    void give(Receipt receipt) {
      newest.set(receipt);
      links.giveSoon();
    }

    boolean consultsWithin(Duration limit) {
      var ended = new AtomicBoolean();
      links.consult(() -> ended.set(true));
      return world.runUntil(ended::get, limit);
    }

    boolean hearsWithin(Duration limit) {
      var ended = new AtomicBoolean();
      shown.clear();
      links.hear(() -> ended.set(true));
      return world.runUntil(ended::get, limit);
    }
  }

  @BeforeEach
  void start() {
    world.maxDelay(Duration.ofMillis(1));
    var maps = new MapLinks(logical.newLoop("map"), CLUSTER, "logical", _ -> {});
    ReceiptKeeper.start(
        logical,
        CLUSTER,
        "logical",
        null,
        maps::answeredAsFiled,
        leader -> leaders.add(leader.name()));
    ReceiptKeeper.start(chassis, CLUSTER, "chassis", null, _ -> false, _ -> {});
    world.run(SOON);
    assertThat(giver.hearsWithin(SOON)).isTrue();
    assertThat(asker.hearsWithin(SOON)).isTrue();
  }

  @Test
  void theLastOfABurstIsLeftSoonAndOneWitnessShowsItWithNoWaitForADeadOne() {
    giver.give(receipt("a", 1, 1));
    world.run(Duration.ofMillis(2));
    giver.give(receipt("a", 1, 2));
    world.run(Duration.ofMillis(12));
    giver.host.kill();
    logical.kill();
    assertThat(asker.hearsWithin(SOON)).isTrue();
    assertThat(asker.shown).contains(receipt("a", 1, 2));
  }

  @Test
  void aWitnessThatWasCutOffUntilJustNowIsHeard() {
    logical.kill();
    world.cut("b", "chassis");
    giver.give(receipt("a", 1, 1));
    world.run(Duration.ofSeconds(10));
    world.heal();
    assertThat(asker.hearsWithin(SOON)).isTrue();
    assertThat(asker.shown).containsExactly(receipt("a", 1, 1));
  }

  @Test
  void aSilentWitnessIsAwaitedForHalfASecondAtMostAndCountsOnceItWakes() {
    logical.kill();
    giver.give(receipt("a", 1, 1));
    world.run(SOON);
    giver.host.kill();
    chassis.pause();
    long began = world.nanoTime();
    assertThat(asker.hearsWithin(Duration.ofMillis(520))).isTrue();
    assertThat(Duration.ofNanos(world.nanoTime() - began)).isGreaterThan(Duration.ofMillis(390));
    asker.shown.clear();
    chassis.resume();
    world.run(SOON);
    assertThat(asker.shown).containsExactly(receipt("a", 1, 1));
  }

  @Test
  void neitherAnEarlierReceiptNorAnothersNorADamagedOneReplacesIt() {
    world.allowBadFrames();
    var damaged = new Receipt(1, "a", false, 9, 9, 7, 9, receipt("a", 2, 5).seal(), 0);
    for (Receipt each :
        List.of(receipt("a", 2, 5), receipt("a", 1, 8), receipt("c", 3, 1), damaged)) {
      giver.give(each);
      world.run(SOON);
    }
    assertThat(asker.hearsWithin(SOON)).isTrue();
    assertThat(asker.shown).containsExactlyInAnyOrder(receipt("a", 2, 5), receipt("c", 3, 1));
  }

  @Test
  void aConsultationEndsOnceOneWitnessHasTheReceipt() {
    logical.pause();
    giver.newest.set(receipt("a", 1, 1));
    assertThat(giver.consultsWithin(SOON)).isTrue();
    assertThat(giver.shown).containsExactly(receipt("a", 1, 1));
  }

  @Test
  void aBusyMemberAsksOneWitnessSeldomAndEachAnswerStillHasItsReceipt() {
    giver.acknowledge(2000);
    world.run(SOON);
    assertThat(giver.waits).allMatch(witnessed -> witnessed.getNow(false));
    assertThat(giver.answers).isLessThan(160);
  }

  @Test
  void underAnOrdinaryLoadNoAnswerWaitsLongForARest() {
    world.maxDelay(Duration.ofNanos(200_000));
    List<Long> waitedNanos = new ArrayList<>();
    for (int answer = 0; answer < 600; answer++) {
      long began = world.nanoTime();
      var _ = giver.shared.join(false).thenRun(() -> waitedNanos.add(world.nanoTime() - began));
      world.run(Duration.ofMillis(answer % 3 == 2 ? 3 : 0));
    }
    world.run(SOON);
    assertThat(waitedNanos).hasSize(600).allMatch(nanos -> nanos < 6_500_000);
  }

  @Test
  void neitherAnUrgentAnswerNorALoneClientWaitsForARest() {
    world.maxDelay(Duration.ofNanos(200_000));
    for (int round = 0; round < 10; round++) {
      giver.acknowledge(200 + 2 * round);
      assertThat(giver.timeToJoin(true)).isLessThan(Duration.ofMillis(2));
      world.run(SOON);
      for (int request = 0; request < 10; request++) {
        assertThat(giver.timeToJoin(false)).isLessThan(Duration.ofMillis(1));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherWitnessIsAskedSoonWhenTheUsualOneFallsSilent(boolean logicalIsUsual) {
    SimHost usual = logicalIsUsual ? logical : chassis;
    SimHost other = logicalIsUsual ? chassis : logical;
    other.pause();
    assertThat(giver.consultsWithin(SOON)).isTrue();
    other.resume();
    world.run(Duration.ofMillis(5));
    usual.pause();
    assertThat(giver.consultsWithin(Duration.ofMillis(10))).isTrue();
  }

  @Test
  void silentWitnessesHoldUpOneConsultationAndCountAgainOnceTheyWake() {
    logical.pause();
    chassis.pause();
    assertThat(giver.consultsWithin(Duration.ofMillis(1300))).isFalse();
    world.run(Duration.ofMillis(300));
    assertThat(giver.consultsWithin(SOON)).isTrue();
    chassis.resume();
    world.run(Duration.ofMillis(200));
    giver.newest.set(receipt("a", 1, 1));
    assertThat(giver.consultsWithin(SOON)).isTrue();
    assertThat(giver.shown).containsExactly(receipt("a", 1, 1));
  }

  /** A machine that has resumed and written on would replace the receipt that refutes it. */
  @Test
  void aNewLinkIsGivenNothingBeforeItsFirstAnswerIsJudged() {
    giver.judges = false;
    assertThat(giver.hearsWithin(SOON)).isTrue();
    giver.give(receipt("a", 1, 1));
    world.run(Duration.ofSeconds(1));
    assertThat(asker.hearsWithin(SOON)).isTrue();
    assertThat(asker.shown).isEmpty();
  }

  @Test
  void aLeaderThatTheFileLacksIsCalledBackOnlyIfItIsKnownNotToBeRemoved() {
    present("early", true, Map.of());
    present("a", false, Map.of("removed", 1L));
    present("removed", true, Map.of());
    present("new", true, Map.of("removed", 1L, "a", 1L));
    present("a", true, Map.of());
    assertThat(leaders).containsExactly("new");
  }

  @Test
  void theClusterFromBeforeARestoreIsNotCalledBack() {
    present("a", false, Map.of());
    present(new CallingCard(2, layer("former").getFirst(), true, Map.of("new", 1L)));
    present("new", true, Map.of());
    assertThat(leaders).containsExactly("new");
  }

  @Test
  void norIsItIfOneOfItsMachinesHasAListedName() {
    for (int round = 0; round < 2; round++) {
      present(new CallingCard(2, new Member("a", "elsewhere", 100), false, Map.of()));
      present(new CallingCard(2, layer("former").getFirst(), true, Map.of()));
      present("a", true, Map.of());
    }
    assertThat(leaders).containsExactly("a");
  }

  @Test
  void aClusterWhoseAddressTheFileSpellsOtherwiseIsCalledBack() {
    Member filed = CLUSTER.member("a");
    var respelled = new Member("a", "alias", filed.port());
    var desk = new MapDesk(respelled);
    desk.offer(ShardMap.of(CLUSTER).numbered(1), true, List.of());
    Loop loop = desk.sharing(giver.host.newLoop("groups"), Layer.LOGICAL);
    loop.execute(
        () -> Links.serve(loop, CLUSTER.endpoint(filed, Member.Service.GROUPS), Deaf::new));
    world.run(Duration.ofSeconds(2));

    present(new CallingCard(1, respelled, false, Map.of()));
    present(new CallingCard(2, new Member("a", "elsewhere", filed.port()), false, Map.of()));
    present(new CallingCard(2, layer("former").getFirst(), true, Map.of()));
    present("new", true, Map.of());
    assertThat(leaders).containsExactly("new");
  }

  private static final class Deaf implements LinkHandler {
    @Override
    public void opened(Link link) {}

    @Override
    public void frame(ByteBuf frame) {}

    @Override
    public void closed(String reason) {}
  }

  @Test
  void aClusterThatIsRestoredOnTheListedMachinesIsCalledBack() {
    present("a", false, Map.of());
    present(new CallingCard(2, CLUSTER.member("a"), false, Map.of()));
    present("former", true, Map.of());
    present(new CallingCard(2, layer("new").getFirst(), true, Map.of()));
    assertThat(leaders).containsExactly("new");
  }

  @Test
  void aRemovedMembersReceiptIsKeptWholeOnlyOnceItMayHaveBeenAddedAgain() {
    assertThat(giver.hearsWithin(SOON)).isTrue();
    present("a", true, Map.of("b", 1L));
    world.run(Duration.ofSeconds(10));
    asker.give(receipt("b", 1, 1));
    assertThat(asker.hearsWithin(SOON)).isTrue();
    assertThat(asker.consultsWithin(SOON)).isTrue();
    assertThat(asker.shown).containsExactly(receipt("b", 1, 1).withOpening(0));

    giver.host.kill();
    world.run(Duration.ofSeconds(4));
    asker.give(receipt("b", 1, 2));
    assertThat(asker.consultsWithin(SOON)).isTrue();
    assertThat(asker.shown).contains(receipt("b", 1, 2));
  }

  @Test
  void aWitnessThatHeardOfAMembersReturnFollowsIt() {
    present("a", true, Map.of("b", 1L));
    removedMemberReturnsAndLeadsAlone();
    assertThat(leaders).contains("b");
  }

  @Test
  @KnownBug("missed-return-of-a-member-needs-a-restart")
  void aWitnessThatMissedAMembersReturnFollowsIt() {
    present("a", true, Map.of("b", 1L));
    logical.pause();
    removedMemberReturnsAndLeadsAlone();
    logical.resume();
    world.run(Duration.ofMinutes(1));
    assertThat(asker.links.answering()).isEqualTo(2);
    KnownBugs.demand(() -> assertThat(leaders).contains("b"));
  }

  /** The witness hears just what it does if the member has returned. */
  @Test
  void aWitnessThatWasPausedFollowsNoRemovedKeyWhileTheMembersAreDown() {
    present("a", true, Map.of("b", 1L));
    logical.pause();
    world.run(Duration.ofSeconds(5));
    giver.host.kill();
    asker.links.present(new CallingCard(1, layer("b").getFirst(), true, Map.of("a", 1L)));
    logical.resume();
    world.run(Duration.ofMinutes(1));
    assertThat(asker.links.answering()).isEqualTo(2);
    assertThat(leaders).doesNotContain("b");
  }

  private void removedMemberReturnsAndLeadsAlone() {
    world.run(Duration.ofSeconds(5));
    present("a", true, Map.of());
    giver.host.kill();
    asker.links.present(new CallingCard(1, layer("b").getFirst(), true, Map.of("a", 1L)));
    world.run(Duration.ofSeconds(1));
  }

  private void present(String name, boolean leads, Map<String, Long> removed) {
    present(new CallingCard(1, layer(name).getFirst(), leads, removed));
  }

  private void present(CallingCard card) {
    giver.links.present(card);
    world.run(Duration.ofMillis(200));
  }

  @Test
  void aCardBeginsAsThatOfRelease070AndOneOfThatReleaseIsRead() {
    Member caller = CLUSTER.member("a");
    byte[] released =
        Wire.toBytes(
            out -> {
              caller.write(out);
              Wire.writeNumbersByName(out.writeBoolean(true), Map.of("b", 7L));
            });
    assertThat(Wire.toBytes(new CallingCard(1, caller, true, Map.of("b", 7L))::write))
        .startsWith(released);
    assertThat(CallingCard.read(Unpooled.wrappedBuffer(released)))
        .isEqualTo(new CallingCard(0, caller, true, Map.of("b", 7L)));
  }

  @Test
  void aRemovedNameIsWelcomeWithALaterCertificate() {
    var card = new CallingCard(1, CLUSTER.member("a"), true, Map.of("b", 7L));
    assertThat(card.disowns("b", new Identity("b", true, Instant.ofEpochSecond(7)))).isTrue();
    assertThat(card.disowns("b", new Identity("b", true, Instant.ofEpochSecond(8)))).isFalse();
  }
}
