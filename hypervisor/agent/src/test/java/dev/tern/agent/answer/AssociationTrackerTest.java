package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.answer.KnownPart.Pass;
import dev.tern.agent.answer.KnownPart.Rights;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Association;
import dev.tern.universal.Association.Claim;
import dev.tern.universal.Question;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The port that is asked about may open associations, and may not be called. */
class AssociationTrackerTest {
  private static final long PEER = 0x5254_0000_0002L;
  private static final Rights ALL = new Rights(true, true);

  private final Outbox out = new Outbox(Unpooled.buffer());
  private final QuestionLimits allowances = new QuestionLimits(out);
  private final AssociationTracker associations = new AssociationTracker(out, allowances);

  @Test
  void aFloodFromEverNewStrangersLeavesThePortsAllowanceWhole() {
    Match stranger = Match.ANY.with(Association.INBOUND, 1).with(Association.STRANGER, 1);

    assertThat(IntStream.range(3, 20_003).mapToObj(from -> packet(1, from, 1, 22, stranger)))
        .filteredOn(packet -> allowances.admits(packet, Question.ASSOCIATION, 0))
        .hasSize(10_000);
    assertThat(allowances.admits(answer(1, 9, PEER), Question.ASSOCIATION, 0)).isTrue();
  }

  @Test
  void aFloodFromEverNewStrangersCostsOtherPortsNothing() {
    assertThat(admitsAStrangerAfterAFloodAtPortOne(2)).isTrue();
  }

  @Test
  @KnownBug("forged-flood-holds-up-its-targets-strangers")
  void anHonestStrangerReachesAFloodedPort() {
    boolean admitted = admitsAStrangerAfterAFloodAtPortOne(1);
    KnownBugs.demand(() -> assertThat(admitted).isTrue());
  }

  private boolean admitsAStrangerAfterAFloodAtPortOne(int zone) {
    Match stranger = Match.ANY.with(Association.INBOUND, 1).with(Association.STRANGER, 1);
    for (int from = 3; from < 20_003; from++) {
      var _ = allowances.admits(packet(1, from, 1, 22, stranger), Question.ASSOCIATION, 0);
    }
    return allowances.admits(packet(zone, 2, 1, 22, stranger), Question.ASSOCIATION, 0);
  }

  @Test
  void anAssociationIsForgottenOnlyAfterASilence() {
    associations.judge(sent(1, 9), 0);
    assertThat(associations.judge(answer(1, 9, PEER), AssociationTracker.IDLE_MILLIS)).isNotNull();
    assertThat(associations.judge(answer(1, 9, PEER), 2 * AssociationTracker.IDLE_MILLIS))
        .isNotNull();
    assertThat(associations.judge(answer(1, 9, PEER), 3 * AssociationTracker.IDLE_MILLIS + 1))
        .isNull();
  }

  @Test
  void theNextPortWithAPeersAddressInheritsNoAssociation() {
    associations.judge(sent(1, 9), 0);
    assertThat(associations.judge(answer(1, 9, PEER), 0)).isNotNull();
    assertThat(associations.judge(answer(1, 9, 1L << 48 | PEER), 0)).isNull();
  }

  @Test
  void aPortWithTooManyAssociationsLosesOnlyItsOwnIdlest() {
    associations.judge(sent(1, 9), 0);
    IntStream.range(0, AssociationTracker.MOST)
        .forEach(port -> associations.judge(sent(2, port), 0));
    assertThat(associations.judge(answer(1, 9, PEER), 0)).isNotNull();
    assertThat(associations.judge(answer(2, 0, PEER), 0)).isNull();
    assertThat(associations.judge(answer(2, 1, PEER), 0)).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"0,1,2", "1,0,2", "2,1,0"})
  void fragmentsInAnyOrderShareTheFateOfTheirOwnFirst(int one, int two, int three) {
    var fragments = new Fragments();
    List<Integer> fates = new ArrayList<>();
    for (int datagram = 0; datagram < 2; datagram++) {
      int fate = datagram;
      for (int index : List.of(one, two, three)) {
        PacketIn part = sent(1, 9);
        Unpooled.wrappedBuffer(part.frame())
            .setShort(Headers.IP_FRAGMENT, (index < 2 ? 0x2000 : 0) | index);
        fragments.take(part, 0, _ -> _ -> fates.add(fate));
      }
    }
    assertThat(fates).containsExactly(0, 0, 0, 1, 1, 1);
  }

  /** Each sequence of six packets, which either end may send, after one end has forgotten. */
  @ParameterizedTest(name = "the client forgets: {0}")
  @ValueSource(booleans = {true, false})
  void eitherRevocationStopsAnAssociationThatOneEndHasForgotten(boolean clientForgets) {
    for (int turns = 0; turns < 1 << 6; turns++) {
      for (int revokedAt = 0; revokedAt < 6; revokedAt++) {
        for (int loser = 0; loser < 2; loser++) {
          KnownPart[] ends = {KnownPart.OPENER, KnownPart.SERVER};
          ends[clientForgets ? 0 : 1] = KnownPart.UNKNOWN;
          Rights[] rights = {ALL, ALL};
          for (int turn = 0; turn < 6; turn++) {
            if (turn == revokedAt) {
              rights[loser] = new Rights(loser == 1, loser == 0);
            }
            assertThat(passes(ends, rights, turns >> turn & 1))
                .as("turn %d of %x; end %d lost its rule at %d", turn, turns, loser, revokedAt)
                .isEqualTo(turn < revokedAt);
          }
        }
      }
    }
  }

  @Test
  void theFragmentsOfIpv6ShareTheFateOfThePortsBehindItsExtensionHeaders() {
    List<Integer> ports = new ArrayList<>();
    List<PacketIn> passed = new ArrayList<>();
    PacketIn first = fragment6("3c00000100000007" + "8400010400000000" + "1388003500000000");
    PacketIn last = fragment6("3c00001000000007" + "ffffffffffffffff");
    var fragments = new Fragments();
    for (PacketIn each : List.of(last, fragment6("3c00001000000008" + "ffffffffffffffff"), first)) {
      fragments.take(
          each,
          0,
          judged -> {
            ports.add(DatagramPiece.in(judged.frame()).payload().getInt(0));
            return passed::add;
          });
    }
    assertThat(ports).containsExactly(0x1388_0035);
    assertThat(passed).containsExactly(last, first);
  }

  private static PacketIn fragment6(String payload) {
    String headers =
        "00".repeat(12) + "86dd60000000%04x2c40".formatted(payload.length() / 2) + "20".repeat(32);
    return new PacketIn(0, HexFormat.of().parseHex(headers + payload), Match.ANY, new byte[0]);
  }

  private static boolean passes(KnownPart[] ends, Rights[] rights, int from) {
    Pass sent = ends[from].send(rights[from]);
    if (sent == null) {
      return false;
    }
    ends[from] = sent.known();
    Pass received = ends[1 - from].receive(sent.claim(), rights[1 - from], true);
    if (received != null) {
      ends[1 - from] = received.known();
    }
    return received != null;
  }

  private static PacketIn sent(int zone, int port) {
    return packet(zone, 1, 2, port << Short.SIZE | 53, Match.ANY);
  }

  private static PacketIn answer(int zone, int port, long peer) {
    Match fields =
        Match.ANY
            .with(Association.INBOUND, 1)
            .with(Association.PEER, peer)
            .with(Association.CLAIM, Claim.EITHER.code());
    return packet(zone, 2, 1, 53 << Short.SIZE | port, fields);
  }

  private static PacketIn packet(int zone, int from, int to, int ports, Match fields) {
    var header = Unpooled.buffer().writeInt(ports).writeInt(0);
    return new PacketIn(
        0,
        Headers.ip(PEER, 1, to, from, Association.SCTP, header),
        fields.with(Question.ASKER, zone).with(Association.MAY_OPEN, 1),
        new byte[0]);
  }
}
