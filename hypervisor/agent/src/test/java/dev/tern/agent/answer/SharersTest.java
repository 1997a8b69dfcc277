package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three agents, each with one port of the address, whose frames arrive in any order. */
class SharersTest {
  private static final int IP = 0x0a00_0164;
  private static final long SLOTS = 0x0e80_0000_0000L;
  private static final int PACKET_OUT = 13;
  private static final int FLOW_MOD = 14;
  private static final int ADD = 0;
  private static final int FRAME_BYTES = 60;

  private final Random random = new Random(1);
  private final List<Host> hosts =
      List.of(new Host(1, 0), new Host(2, 60_000), new Host(3, -60_000));
  private long now = 1_000_000;

  private final class Host {
    final int number;
    Sharers sharers;
    final Outbox out = new Outbox(Unpooled.buffer());
    final List<Queue<byte[]>> bySender =
        List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
    final Map<EncodedRule.Key, EncodedRule> table = new HashMap<>();

    /** By cookie, whether each rule has counted a packet. */
    final Map<Long, Boolean> counted = new HashMap<>();

    boolean standsBy;

    /** Whether its guest answers for the address. */
    boolean holds;

    /** Whether its rules are too old to ask the guest. */
    boolean cannotAsk;

    boolean mapped = true;

    /** Whether its port or its agent is gone. */
    boolean gone;

    Host(int number, long skew) {
      this.number = number;
      sharers = new Sharers(() -> now + skew, () -> mapped);
    }

    void announce() {
      send(Headers.arpRequest(Question.SHARED_MACS | IP, number, IP, IP));
    }

    void send(byte[] frame) {
      long to = Headers.mac(Unpooled.wrappedBuffer(frame), 0);
      if (to == Headers.BROADCAST && !cannotAsk) {
        sharers.answered(question(frame), now, out);
        if (holds && mapped) {
          sharers.answered(question(Headers.arp(0, 2, number, IP, 0, 0)), now, out);
        }
      }
      for (Host host : hosts) {
        long slot = SLOTS | (long) host.number << 32 | IP;
        if (to == slot || to == (Question.SHARED_MACS | IP)) {
          byte[] copy = frame.clone();
          Unpooled.wrappedBuffer(copy).setShort(0, (int) (slot >> 32));
          host.bySender.get(number - 1).add(copy);
        }
      }
    }

    PacketIn question(byte[] frame) {
      Match fields = Match.ANY.with(Question.OWNER, number).with(Question.MAC, number);
      return new PacketIn(0, frame, fields, new byte[1]);
    }

    /** Its port comes to a switch that knows nothing. Returns the agent that it has left. */
    Sharers move() {
      Sharers source = sharers;
      sharers = new Sharers(() -> now, () -> true);
      standsBy = false;
      return source;
    }

    void checkFrom(Sharers source) {
      source.tick(now, out);
      obey();
      deliver();
    }

    /** It announces the address, and only its own agent hears that. */
    void announceAlone() {
      announce();
      hear(bySender.get(number - 1).remove());
      hosts.forEach(host -> host.bySender.forEach(Queue::clear));
    }

    void hear(byte[] frame) {
      sharers.heard(question(frame), now, out);
      obey();
    }

    /** Plays the switch. A rule that is added with an instruction hushes the port. */
    void obey() {
      for (ByteBuf bytes = out.bytes(); bytes.isReadable(); ) {
        ByteBuf message = bytes.readSlice(bytes.getUnsignedShort(bytes.readerIndex() + 2));
        int length = message.writerIndex();
        if (message.getByte(1) == PACKET_OUT) {
          send(ByteBufUtil.getBytes(message, length - FRAME_BYTES, FRAME_BYTES));
        } else if (message.getByte(1) == FLOW_MOD) {
          edit(message);
        }
      }
    }

    void edit(ByteBuf message) {
      int length = message.writerIndex();
      ByteBuf bytes = Unpooled.buffer().writeLong(message.getLong(8)).writeInt(0);
      bytes.writeShort(Question.STANDBY).writeShort(message.getShort(30));
      var rule = EncodedRule.wrap(ByteBufUtil.getBytes(bytes.writeBytes(message, 48, length - 48)));
      if (message.getByte(25) == ADD) {
        table.put(rule.key(), rule);
        counted.putIfAbsent(rule.cookie(), false);
      } else {
        counted.remove(table.remove(rule.key()).cookie());
      }
      if (rule.priority() == 0) {
        standsBy = length > 48 + ((message.getUnsignedShort(50) + 7) & ~7) + 8;
      }
    }

    /** The datapath reports an announcement of its guest's. */
    void countAnnouncement() {
      table.values().stream()
          .filter(rule -> rule.priority() == 2)
          .forEach(rule -> counted.put(rule.cookie(), true));
    }

    AnnouncementCounters tallies() {
      return new AnnouncementCounters(0, Map.copyOf(counted));
    }

    void restartAgent() {
      sharers = new Sharers(() -> now, () -> true);
      sharers.connected(now, tallies());
      sharers.tableHas(List.copyOf(table.values()), now, out);
      obey();
    }
  }

  private void deliver() {
    while (hosts.stream().flatMap(host -> host.bySender.stream()).anyMatch(q -> !q.isEmpty())) {
      Host host = hosts.get(random.nextInt(3));
      byte[] frame = host.bySender.get(random.nextInt(3)).poll();
      if (frame != null && !host.gone) {
        host.hear(frame);
      }
    }
  }

  private void pass(int seconds, List<Host> awake) {
    for (int i = 0; i < seconds; i++) {
      now += 1000;
      for (Host host : awake) {
        host.sharers.tick(now, host.out);
        host.obey();
      }
      deliver();
    }
  }

  private List<Host> receivers() {
    return hosts.stream().filter(host -> !host.standsBy).toList();
  }

  @Test
  void announcementsThatCrossLeaveOneOfTheirPortsWithTheAddress() {
    for (int round = 0; round < 300; round++) {
      List<Host> both = List.of(hosts.get(round % 3), hosts.get((round + 1) % 3));
      both.forEach(Host::announce);
      deliver();
      assertThat(receivers()).hasSize(1).isSubsetOf(both);
      List<Host> owner = receivers();
      pass(7, hosts);
      assertThat(receivers()).isEqualTo(owner);
    }
  }

  @Test
  void theLastAnnouncementWinsWhateverTheClocksSay() {
    for (int round = 0; round < 300; round++) {
      Host last = hosts.get(random.nextInt(3));
      last.announce();
      deliver();
      assertThat(receivers()).containsExactly(last);
      pass(random.nextInt(3), hosts);
      assertThat(receivers()).containsExactly(last);
    }
  }

  @Test
  void anAnnouncementThatTheDatapathReportsOnlyAfterTheNextAgentHasConnectedIsFollowed() {
    hosts.getFirst().announce();
    pass(2, hosts);
    Host next = hosts.get(1);
    next.announce();
    next.bySender.forEach(Queue::clear);
    deliver();
    next.restartAgent();
    next.countAnnouncement();
    pass(1, hosts);
    next.sharers.counted(next.tallies(), now, next.out);
    pass(7, hosts);
    assertThat(receivers()).containsExactly(next);
  }

  @Test
  void aFormerOwnersAnnouncementThatTheDatapathReportsLateIsNotTakenForANewOne() {
    Host former = hosts.getFirst();
    Host next = hosts.get(1);
    former.announce();
    deliver();
    next.announce();
    deliver();
    former.countAnnouncement();
    pass(2, hosts);
    former.restartAgent();
    pass(7, hosts);
    assertThat(receivers()).containsExactly(next);
  }

  /** No guest answers ARP here, and neither agent waits until the other has been heard. */
  @ParameterizedTest
  @CsvSource({"0,1,0", "1,0,0", "0,1,1", "1,0,1", "0,1,3", "1,0,3"})
  void anOwnerKeepsItsAddressAloneAsTwoAgentsRestartInARow(int first, int second, int seconds) {
    Host owner = hosts.getFirst();
    owner.announce();
    pass(3, hosts);
    hosts.get(first).restartAgent();
    pass(seconds, hosts.stream().filter(host -> host != hosts.get(second)).toList());
    hosts.get(second).restartAgent();
    for (int each = 0; each < 60; each++) {
      assertThat(receivers()).containsExactly(owner);
      pass(1, hosts);
    }
  }

  @Test
  void nobodyStandsByForAClaimThatHasEnded() {
    hosts.getFirst().announce();
    deliver();
    hosts.getFirst().gone = true;
    pass(7, hosts.subList(1, 3));
    assertThat(receivers()).isEqualTo(hosts);
  }

  @Test
  void aClaimFollowsItsPortThoughTheAgentThatItLeftSaysNothing() {
    Host owner = hosts.getFirst();
    owner.announce();
    pass(2, hosts);
    owner.move();
    pass(7, hosts);
    assertThat(receivers()).containsExactly(owner);
  }

  @Test
  void anAnnouncementThatOnlyOthersHeardCountsOnceAGuestWithThatMacAnswers() {
    Host owner = hosts.getFirst();
    owner.gone = true;
    owner.announce();
    deliver();
    owner.gone = false;
    pass(7, hosts);
    assertThat(receivers()).isEqualTo(hosts);
    owner.holds = true;
    pass(7, hosts);
    assertThat(receivers()).containsExactly(owner);
  }

  @Test
  void aClaimThatWasMadeInAPartitionDisplacesNoOwnerEvenAfterItsAgentWasAway() {
    Host master = hosts.getFirst();
    Host backup = hosts.get(1);
    master.holds = true;
    master.announce();
    pass(2, hosts);
    backup.announce();
    master.bySender.forEach(Queue::clear);
    backup.hear(backup.bySender.get(1).remove());
    master.bySender.forEach(Queue::clear);
    pass(7, hosts);
    assertThat(receivers()).contains(master);
    master.sharers.connected(now, AnnouncementCounters.NONE);
    pass(7, hosts);
    assertThat(receivers()).contains(master);
  }

  @Test
  void anOwnerThatHasARivalKeepsTheAddressWhereItMigratesTo() {
    Host master = hosts.getFirst();
    Host backup = hosts.get(1);
    master.holds = true;
    backup.holds = true;
    master.announce();
    pass(2, hosts);
    backup.announce();
    backup.hear(backup.bySender.get(1).remove());
    master.bySender.forEach(Queue::clear);
    pass(3, hosts);
    Sharers source = master.sharers;
    master.sharers = new Sharers(() -> now, () -> true);
    pass(1, List.of(backup));
    source.tick(now, master.out);
    master.obey();
    pass(7, hosts);
    assertThat(receivers()).contains(master);
  }

  private void takeOverUnheard(Host former, Host next) {
    former.announce();
    pass(2, hosts);
    next.announce();
    next.hear(next.bySender.get(1).remove());
    former.bySender.forEach(Queue::clear);
    former.sharers.connected(now, AnnouncementCounters.NONE);
  }

  @Test
  void anOwnerYieldsToAnAnnouncementThatCameWhileOnlyItsAgentWasAway() {
    Host next = hosts.get(1);
    takeOverUnheard(hosts.getFirst(), next);
    pass(7, hosts);
    assertThat(receivers()).containsExactly(next);
  }

  /** The other guest has stepped back in silence, as keepalived does. */
  @Test
  void anOwnerKeepsItsPacketsAfterAnAnnouncementThatCameWhileItsSwitchWasAway() {
    Host master = hosts.getFirst();
    master.holds = true;
    takeOverUnheard(master, hosts.get(1));
    for (int second = 0; second < 60; second++) {
      pass(1, hosts);
      assertThat(receivers()).contains(master);
    }
    assertThat(receivers()).containsExactly(master);
  }

  @Test
  void aGuestThatOlderRulesCannotAskDoesNotCountAsSilent() {
    Host master = hosts.getFirst();
    master.cannotAsk = true;
    takeOverUnheard(master, hosts.get(1));
    pass(60, hosts);
    assertThat(receivers()).contains(master);
  }

  @Test
  void aGuestThatItsAgentHasYetToMapDoesNotCountAsSilent() {
    Host master = hosts.getFirst();
    master.holds = true;
    master.mapped = false;
    takeOverUnheard(master, hosts.get(1));
    pass(60, hosts);
    master.mapped = true;
    pass(10, hosts);
    assertThat(receivers()).containsExactly(master);
  }

  @Test
  void theTalliesAreNotReadAgainBeforeTheTableHasBeen() {
    Host owner = hosts.getFirst();
    owner.announce();
    deliver();
    owner.sharers.connected(now, owner.tallies());
    pass(2, hosts);
    assertThat(owner.sharers.wantsCount(now)).isFalse();
    owner.sharers.tableHas(List.copyOf(owner.table.values()), now, owner.out);
    assertThat(owner.sharers.wantsCount(now)).isTrue();
  }

  @Test
  void aMasterThatAnswersLateGetsItsAddressBack() {
    Host master = hosts.getFirst();
    takeOverUnheard(master, hosts.get(1));
    pass(10, hosts);
    master.holds = true;
    pass(10, hosts);
    assertThat(receivers()).containsExactly(master);
  }

  @Test
  void aPortThatHoldsTheAddressUnheardTakesItOnlyOnceTheOwnerHasGivenItUp() {
    Host owner = hosts.getFirst();
    Host next = hosts.get(1);
    owner.holds = true;
    owner.announce();
    pass(2, hosts);
    next.holds = true;
    next.move();
    for (int second = 0; second < 10; second++) {
      pass(1, hosts);
      assertThat(receivers()).containsExactly(owner);
    }
    owner.holds = false;
    pass(10, hosts);
    assertThat(receivers()).containsExactly(next);
  }

  @Test
  void aPortWhoseSwitchWasAwayGetsThePacketsAsSoonAsOnlyItsGuestHasAnswered() {
    hosts.getFirst().announce();
    pass(2, hosts);
    Host next = hosts.get(1);
    next.holds = true;
    next.sharers.connected(now, AnnouncementCounters.NONE);
    for (int second = 0; second < 10; second++) {
      pass(1, hosts);
      assertThat(receivers()).contains(next).doesNotContain(hosts.getLast());
    }
    assertThat(receivers()).containsExactly(next);
  }

  @Test
  void aGuestsSilenceBeforeItsSwitchWasAwayCountsNoLonger() {
    hosts.getFirst().announce();
    pass(2, hosts);
    Host next = hosts.get(1);
    next.move();
    pass(5, hosts);
    assertThat(receivers()).containsExactly(hosts.getFirst());
    next.holds = true;
    next.sharers.connected(now, AnnouncementCounters.NONE);
    for (int second = 0; second < 10; second++) {
      pass(1, hosts);
      assertThat(receivers()).contains(next);
    }
    assertThat(receivers()).containsExactly(next);
  }

  @Test
  void aPortWhoseSwitchWasAwayStandsByAgainIfTheOwnersGuestAnswersToo() {
    hosts.forEach(host -> host.holds = true);
    hosts.getFirst().announce();
    pass(2, hosts);
    hosts.get(1).sharers.connected(now, AnnouncementCounters.NONE);
    pass(1, hosts);
    for (int second = 0; second < 60; second++) {
      pass(1, hosts);
      assertThat(receivers()).containsExactly(hosts.getFirst());
    }
  }

  @Test
  void anOwnerThatMovesNeverStandsByForTheClaimThatAFormerOneLeftBehind() {
    Host former = hosts.getFirst();
    Host owner = hosts.get(1);
    former.announce();
    pass(2, hosts);
    owner.announceAlone();
    Sharers leftByFormer = former.move();
    Sharers leftByOwner = owner.move();
    for (int second = 0; second < 10; second++) {
      pass(1, hosts);
      former.checkFrom(leftByFormer);
      assertThat(receivers()).contains(owner);
      owner.checkFrom(leftByOwner);
    }
    assertThat(receivers()).containsExactly(owner);
  }

  @Test
  void aPortStandsByAfterAbsencesInTurnButNotAfterOneInWhichNobodyCouldHaveHeardIt() {
    hosts.getFirst().announce();
    pass(2, hosts);
    for (Host host : hosts) {
      host.sharers.connected(now, AnnouncementCounters.NONE);
      pass(7, hosts);
      assertThat(receivers()).containsExactly(hosts.getFirst());
    }
    hosts.subList(0, 2).forEach(host -> host.sharers.connected(now, AnnouncementCounters.NONE));
    pass(7, hosts);
    assertThat(receivers()).isEqualTo(hosts.subList(0, 2));
    hosts.getFirst().holds = true;
    pass(3, hosts);
    assertThat(receivers()).containsExactly(hosts.getFirst());
  }
}
