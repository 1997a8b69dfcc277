package dev.tern.chassis.seat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Link;
import dev.tern.openflow.Reply;
import dev.tern.openflow.SwitchPort;
import dev.tern.universal.AgentReport;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.InterfaceMap.Entry;
import dev.tern.universal.Seat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withoutAnAgentItNamesAnUplinkThatHasNoLink(boolean linked) {
    var seen = new ArrayList<Sighting>();
    var watch = new MapWatch(new Unanswered(), seen::add);
    watch.handle(
        new Reply.PortStatus(0, new SwitchPort(1, "eth1", 2, false, false, linked), false));
    long mark = Seat.mark("uplink/public");
    var map = new ArrayList<>(new Entry(1, mark, 2).rules());
    map.add(InterfaceMap.uplink(mark, true));
    watch.handle(new Reply.Flows(MapWatch.XID, map, false));
    watch.handle(new Reply.Barrier(MapWatch.XID));
    IntStream.range(0, 4).forEach(_ -> watch.tick());
    assertThat(seen.getLast().trouble())
        .isEqualTo(AgentReport.missing(linked ? List.of() : List.of(AgentReport.code(mark))));
    assertThat(seen.getLast().uplinks()).isEqualTo(linked ? Map.of(mark, true) : Map.of());
  }

  @Test
  void aReadThatWasUnderWayIsNoNewLook() {
    var heard = new ArrayList<String>();
    var watch = new MapWatch(new Unanswered(), seen -> heard.add("plugged " + seen.plugged()));
    watch.readAgain(() -> heard.add("looked"));
    watch.handle(new Reply.PortStatus(0, new SwitchPort(1, "tap", 2, false, false, true), false));
    watch.handle(new Reply.Barrier(MapWatch.XID));
    watch.handle(new Reply.Flows(MapWatch.XID, new Entry(1, 9, 2).rules(), false));
    watch.handle(new Reply.Barrier(MapWatch.XID));
    watch.handle(new Reply.Barrier(MapWatch.XID));
    assertThat(heard).startsWith("plugged []", "plugged [9]", "looked").containsOnlyOnce("looked");
  }
}
