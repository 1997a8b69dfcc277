package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Seat;
import io.netty.buffer.Unpooled;
import java.util.List;

/** A port, as the rules know its frames. */
record GuestId(long mark, int number, long mac) {
  static GuestId in(Match match) {
    return new GuestId(
        match.value(InterfaceMap.MARK),
        (int) match.value(MatchField.IN_PORT),
        match.value(MatchField.ETH_SRC));
  }

  /** The sender. */
  static GuestId of(PacketIn packet) {
    long mark = packet.fields().value(InterfaceMap.MARK);
    int number = mark == Seat.UNMARKED ? (int) packet.fields().value(MatchField.IN_PORT) : 0;
    return new GuestId(
        mark, number, Headers.mac(Unpooled.wrappedBuffer(packet.frame()), Headers.SOURCE_MAC));
  }

  String name() {
    return mark + "/" + number + "/" + mac;
  }

  /** A tap that has not spoken yet gets nothing, since it would keep that until it is stale. */
  List<Action> way() {
    return mark == Seat.UNMARKED
        ? List.of(Action.output(number))
        : List.of(
            Action.set(InterfaceMap.MARK, mark),
            Action.set(InterfaceMap.ARRIVING, 1),
            Action.resubmit(InterfaceMap.TO));
  }
}
