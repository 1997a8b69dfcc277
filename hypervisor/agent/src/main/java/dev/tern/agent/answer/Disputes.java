package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Slice;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Opens a flow with no ports again, once the second guest that sent the like has fallen silent. The
 * rules hand over the host's packets that they refuse, and that guest's unless it also sent last.
 */
final class Disputes {
  /** Twice the usual time between a tunnel's keepalives. */
  static final long SILENCE_MILLIS = 20_000;

  /** One that is forgotten stays shut for longer. */
  private static final int MOST = 4096;

  private record Flow(int zone, int protocol, long host) {}

  /** The rules have reported any packet of another guest since this time. */
  private final LinkedHashMap<Flow, Long> quietSince = new LinkedHashMap<>();

  private final Outbox out;

  Disputes(Outbox out) {
    this.out = out;
  }

  void heard(PacketIn packet, long now) {
    ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
    var flow =
        new Flow(
            (int) packet.get(Question.ASKER),
            frame.getUnsignedByte(Headers.IP_PROTOCOL),
            frame.getUnsignedInt(Headers.IP_SOURCE));
    Long since = quietSince.get(flow);
    if (packet.get(Question.LEAVING) == 1) {
      quietSince.remove(flow);
    } else if (since == null) {
      quietSince.put(flow, now);
      clear(packet, Question.ANY_GUEST, flow.host, MatchField.CT_MARK.all());
    } else if (now - since >= SILENCE_MILLIS) {
      quietSince.remove(flow);
      clear(packet, flow.host, frame.getUnsignedInt(Orphans.OUTSIDE_ADDRESS_AT), Question.SHUT);
    }
    if (quietSince.size() > MOST) {
      quietSince.pollFirstEntry();
    }
  }

  private void clear(PacketIn packet, long from, long to, Slice mark) {
    out.send(
        List.of(
            Action.set(MatchField.IP_SRC, from),
            Action.set(MatchField.IP_DST, to),
            new Action.Ct(
                /* commit= */ true,
                /* force= */ false,
                null,
                (int) packet.get(Question.ASKER),
                Action.Ct.NO_TABLE,
                List.of(Action.set(mark, 0)))),
        packet.frame());
  }
}
