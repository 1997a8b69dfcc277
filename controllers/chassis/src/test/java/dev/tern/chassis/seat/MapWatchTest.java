package dev.tern.chassis.seat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.session.Version;
import dev.tern.node.Link;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.AgentReport;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.InterfaceMap.Entry;
import dev.tern.universal.Seat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MapWatchTest {
  private static final class Unanswered implements Link {
    @Override
    public ByteBuf buffer(int expectedBytes) {
      return Unpooled.buffer(expectedBytes);
    }

    @Override
    public void send(ByteBuf frames) {
      frames.release();
    }

    @Override
    public boolean writable() {
      return true;
    }

    @Override
    public void close(String reason) {}
  }

  private static final SwitchPort TAP = new SwitchPort(32_769, "tap0", 0x52, false, false);
  private static final long MARK = Seat.mark("port");

  /** As release 0.3.0 wrote it. */
  private static final EncodedRule SEAT =
      Rule.of(
              0,
              100,
              from(TAP)
                  .with(MatchField.ETH_TYPE, 0x0806)
                  .with(MatchField.ETH_SRC, 0x99)
                  .with(MatchField.ARP_SHA, 0x99))
          .withCookie(MARK)
          .encode();

  private static Match from(SwitchPort port) {
    return Match.ANY.with(MatchField.IN_PORT, port.number());
  }

  private static List<EncodedRule> seeds(SwitchPort port, EncodedRule... table) {
    var watch = new MapWatch(new Unanswered(), _ -> {});
    watch.handle(new Reply.PortStatus(0, port, false));
    return watch.seed(List.of(table));
  }

  /** A claim raises a busy switch's rules version to 5, and leaves 0.3.0's table as it is. */
  @Test
  void aClaimedSwitchIsGivenItsMapLikeOneThatWasNotClaimed() {
    for (int rules : List.of(3, 5)) {
      assertThat(seeds(TAP, SEAT, new Version(1, rules, 1, 1, 1).rule()))
          .isEqualTo(Entry.ofDevice(TAP, MARK).rules());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withoutAnAgentItNamesAnUplinkThatHasNoLink(boolean linked) {
    var seen = new ArrayList<Sighting>();
    var watch = new MapWatch(new Unanswered(), seen::add);
    watch.handle(
        new Reply.PortStatus(0, new SwitchPort(1, "eth1", 2, false, false, linked), false));
    long mark = Seat.mark("uplink/public");
    var map = new ArrayList<>(new Entry(1, mark, 2).rules());
    map.add(InterfaceMap.uplink(mark));
    watch.handle(new Reply.Flows(MapWatch.XID, map, false));
    watch.handle(new Reply.Barrier(MapWatch.XID));
    IntStream.range(0, 4).forEach(_ -> watch.tick());
    assertThat(seen.getLast().trouble())
        .isEqualTo(AgentReport.missing(linked ? List.of() : List.of(AgentReport.code(mark))));
  }

  @Test
  void aTableThatUsesTheMapLeavesItToTheAgent() {
    EncodedRule call = Rule.of(0, 0, Match.ANY, Action.resubmit(InterfaceMap.FROM)).encode();
    assertThat(seeds(TAP, SEAT, call)).isEmpty();
  }

  @Test
  void neitherAStrayRuleNorAMutedInterfaceGivesAnEntry() {
    assertThat(seeds(TAP, Rule.of(0, 100, from(TAP)).withCookie(MARK).encode())).isEmpty();
    assertThat(seeds(new SwitchPort(TAP.number(), "tap0", 0x52, true, false), SEAT)).isEmpty();
  }
}
